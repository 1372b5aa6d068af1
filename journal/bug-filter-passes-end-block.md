# Filters took a chain's `end_block` for a reorg, and then stayed silent

**Found by** an independent tester (a model). A filter or subscription that had passed the chain's `end_block` got `[]` for good. When an `apply` lowered it, finalized logs came with `removed: true`.

**Cause.** The coverage of a filter knew only the `end_block` of each source. A watch also checks its coverage only when there is a new block, which a complete chain never has.

**Fix.** The chain's `end_block` limits a watch's coverage, and a watch that has passed it ends with `filter not found`, unless its `toBlock` is no higher or a pending config raises the end.
It ends once that block is finalized, and not at the next block, since a complete chain need not see one.

**A regression of the first fix**, which another tester (a model) found: it ended the watch at once. After a reorg of the last blocks, viem kept their abandoned logs, because it starts again after its last log.

**Test.** `test_end_block_of_the_chain_ends_a_watch_and_removes_no_log`.
