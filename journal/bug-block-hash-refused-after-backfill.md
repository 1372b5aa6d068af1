# `blockHash` was refused for recent finalized blocks

Found by an independent tester (a model). After a backfill, a block 10 below the finalized one got -32002.

**Cause.** Only the header chain was searched, and it starts where the backfill ends.

**Fix.** The saved logs of the last 256 finalized blocks below it are searched too. The result holds only within its branch epoch.

**Still open.** A block without any saved event is refused, where a node answers `[]`. Its hash is stored nowhere, and the leader would have to fetch
256 headers at each start of a backfill. That was not tried.

**Cost.** Until 256 further blocks are finalized, an unknown hash costs a scan of up to 256 blocks.

**Test.** `test_hash_of_a_recent_finalized_block_is_answered`, whose case without events is expected to fail.
