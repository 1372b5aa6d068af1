# One chain's provider outage stopped the workers for all chains

**Found by** an independent tester (a model).

**Symptom.** While the provider of a backfilling chain answered 503, a healthy chain did not catch up with 500 blocks in 60 s.

**Cause.** A segment counted against the worker's upload budget until its commit, which waits for a check by that chain's provider.

**Fix.** An uploaded segment is freed, and counts only against its own chain until the commit.

**Cost.** None in memory. During such an outage a worker runs its minimum of three tasks for each of the other chains.

**Test.** `test_uncommitted_segments_stop_the_fetching_of_their_own_chain_only`.
