# A reorg below finality deleted the call results of blocks below its fork

**Found by** an independent tester (a model), by reading. Such a reorg goes back to the nearest stored hash, so it also cuts blocks that both branches share. Their events return, but a full node cannot repeat their calls.

**Fix.** It [retires](retaining-derived-rows.md) the rows, and those with the same block hash are copied back. Rows of format 4 get the checksum that shows that in the background.

**Test.** `tests/coordinator/test_derived_retention.py::test_reorg_to_a_block_below_the_fork_keeps_the_rows_of_the_shared_blocks`.
