# A restore with a wrong clock reused an epoch

**Found by** an independent tester (a model), who ran one of two restores with a clock that was an hour ahead.

**Symptom.** After the second restore a cursor continued without a rollback, and kept abandoned events.

**Cause.** A restore jumps to the time in milliseconds. If that was below the backup's epoch, it took the next epoch, which the lost log had used too.

**Fix.** A restore also skips at least a random 1 to 2 million epochs, so its epochs differ from those of the lost log and of another restore of the same
backup. A cursor or an anchor whose epoch is still ahead after a linearizable read gets a rollback to the start.

**Test.** `test_restore_on_a_machine_whose_clock_is_behind` in `tests/end_to_end/test_log_identity.py`
