# A narrowed source was fetched again instead of copied

**Found by** an independent tester (a model), in the new [provisional gaps](provisional-gaps.md), before any release. Two sources had different start blocks under a range cap.
After the backfill, `apply` removed an event of the later one. That took 1,184 queries of old blocks instead of none, and stalled on a provider that had pruned them.

**Cause.** A record also names the sources that start or end inside it. All of its blocks were marked as provisional for each of them, and no recheck reads a source's blocks outside of its range, so those marks stayed.
The watermark had a special case for that. The planner of copies had none, and took the source as provisional from block 0.

**Fix.** Only the blocks within a source's range are marked, and the special case is gone.

**Test.** `test_recheck_of_the_blocks_of_a_source_leaves_it_no_provisional_block`.

Provisional gaps were [removed](provisional-gaps.md) afterwards, with this fix and its test.
