# A cap that drops inner logs shifts a shard boundary

**Found by** `benchmarks/provider_faults.py --runs 1 --seed 440192181`, in 5 of 5 runs, and in 1 of 1 at 13fc442. Ranges that start below block 20,015 lack the logs from there on,
and a hidden cap of 100 keeps logs by contract. The audit stored a boundary at block 20,020. The first run lacked 8 events.

**Cause.** The boundary is too high, so a range can still cross the real one. We guess that the bisection takes a capped response for the fault.

**Failed attempt.** Letting `_is_cut_by_cap` accept an omission between a response's logs. Events were still missing in 3 of 4 runs.

**Not tried.** Confirming a boundary with a narrow range across it, which no cap can cut.

**Test.** `test_shard_boundary_is_exact_under_a_cap_that_drops_inner_logs`.

**Since admission replaced the audit** the seed was right in 9 of 9 runs, and the log that was read had the boundary at block 20,015. No run has traced the cause. It was right in 9 of 9 runs of 0.2.1 too, where the test is a plain one, so that a recurrence fails the suite.
