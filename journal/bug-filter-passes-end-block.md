# Filters took a chain's `end_block` for a reorg, and then stayed silent

**Found by** an independent tester (a model). A filter or subscription that had passed the chain's `end_block` got `[]` for good. When an `apply` lowered it, finalized logs came with `removed: true`.

**Cause.** The coverage of a filter knew only the `end_block` of each source. A watch also checks its coverage only when there is a new block, which a complete chain never has.

**Fix.** The chain's `end_block` limits a watch's coverage, and a watch that has passed it ends with `filter not found`, unless its `toBlock` is no higher or a pending config raises the end.
It ends at once, and not at the next block, since a complete chain need not see one.

**Test.** `test_end_block_of_the_chain_ends_a_watch_and_removes_no_log`.
