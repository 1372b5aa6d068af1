# A node started empty after an interrupted restore

**Found by** an independent tester (a model), by killing `restore --segments` during the copy. The node had no API keys, and the
repeated restore was refused.

**Cause.** The segments were copied before the store was marked as being restored.

**Fix.** `begin_restore` sets the fence first. Reading it showed two more faults: a repeated restore kept the config and keys of an
interrupted one from another file, and two concurrent restores shared one fence. Each attempt now clears the store and has its own
token.

**Test.** `test_no_start_after_a_restore_that_was_killed_during_the_copy` and `test_later_attempt_discards_and_fences_the_earlier_one`.
