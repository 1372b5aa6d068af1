# The advice to correct the URL outlasted a deep reorg

**Found by** an independent tester (a model), on the dashboard, for 15 s after the rollback.

**Cause.** The endpoint had another hash at the base, so it needed 16 passed checks, like one that had served another network.

**Fix.** If a rollback has removed the block that differed, one passed check ends the exclusion. The running fetches are still discarded.

**Test.** `test_one_pass_ends_an_exclusion_only_if_a_rollback_explains_it`.
