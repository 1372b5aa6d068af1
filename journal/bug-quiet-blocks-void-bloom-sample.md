# Quiet newest blocks made the bloom sample discard its evidence of pruning

**Found by** an independent tester (a model). A contract with logs in 20% of the first 30,000 blocks was pruned without an error, and the last 5,000 of 100,000 blocks
had no log, or one per 1,000 blocks. The chain went `live` with 4,444 of 10,405 events.

**Cause.** [The sample](bug-pruning-without-index-gaps.md) compared the shares of unexplained blooms among the old and the newest nonzero blooms. With no or few of the latter, no result was significant.

**Fix.** It also compares the shares among all scanned blocks, and either result counts. Rejected: taking the newest blocks below the last log, which may be pruned too.

**Cost.** No further calls. Failed transactions with bloom bits and no receipt now [stall](bug-old-failed-transactions-look-pruned.md) a chain that has become quiet,
as they did in a run with 1% of such blocks below 5,000 empty ones.

**Test.** `test_pruned_contract_is_found_although_the_newest_blocks_have_few_blooms`.
