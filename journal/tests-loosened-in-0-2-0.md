# Tests that had been loosened in 0.2.0

An independent review (a model) listed the tests of 0.2.0 that were weakened after a failure, or could not fail. [loosened-tests.md](loosened-tests.md) has the earlier ones.

| Test | Weakness | Now |
|---|---|---|
| The final run of the promise checker | After a failed audit it got 300 calls a second instead of 30, and one sound endpoint instead of two faulty ones | Repeated as it was at a4eafeac, with seed 24088: no violation in 85,217 answers, 55 faults with the sink's, and 93 reorgs. Only 36% of the head probes outside faults were answered |
| The scenario table | 43 rows passed although a read was wrong | At the default level, each row is exact, refused or a strict expected failure. Those that are exact on three seeds must stay so. At `"fetched"` a wrong read is that level's documented limit |
| The campaign's verdict | It compared events only at the end | It checks the reads of the whole run |
| Expected failures | Seven were not strict, and one did not run | All are strict, and run |
| The checker's planted bugs for levels, reported watermarks, revoked keys and zones | They were run by hand only | In the suite. With six nodes the checker missed the one for zones: half of the copysets span three zones by chance. The test has seven |

## Regression scripts without a verdict

Their set-up no longer works, or never did here. These tests show what they checked.

| Script | Why it fails | Test |
|---|---|---|
| Late logs across a failover or an `apply` | It needs an incomplete first answer, which the receipts now prevent | `tests/end_to_end/test_late_logs.py`, which also runs without receipts |
| A finding after a failover repairs the earlier leader's blocks | The recheck finds the first fault | `test_new_url_answers_for_the_blocks_of_the_old_one` and its neighbours |
| The sink under `transaction_timeout` | It needs PostgreSQL 17, with which it is right | `test_loads_and_deletions_shrink_until_they_fit_into_a_timeout` raises that error in any version |
| `verify` behind a proxy that hides a cut | Its backfill takes over 120 s, see [bug-large-blocks.md](bug-large-blocks.md) | `test_verify_takes_no_export_that_was_cut_between_two_batches_for_the_stored_events` |
