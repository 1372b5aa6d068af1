# One backend's silent range limit goes unnoticed beside another's result cap (open)

**Found by** an independent tester (a model). 70% of the calls to one URL got `[]` for ranges over 500 blocks, and the others refused over 100 results.
The events came in bursts of 500 blocks. The chain ended `complete` with 0 to 752 of its 1,001 events.

**Cause.** A [fix for wasted calls](bug-audit-wastes-calls-on-pruned-backends.md) let one refusal end the diagnosis. With it, 11 of 16 runs lost events.
Without it 2 of 9 did, and 2 of 11 at a82ab7a. Their cause is not traced. With a share of 85% and rarer bursts, a82ab7a served no event in 4 of 4 runs.

**Fix.** That fix is undone. None was tried for the remaining runs.

**Test.** `test_silent_range_limit_beside_a_backend_with_a_result_cap_loses_no_log` is an expected failure.
