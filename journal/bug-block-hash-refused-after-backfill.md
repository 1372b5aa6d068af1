# `blockHash` was refused for recent finalized blocks

Found by an independent tester (a model). After a backfill, a block 10 below the finalized one got -32002.

**Cause.** Only the header chain was searched, and it starts where the backfill ends.

**Fix.** The saved logs of the last 256 finalized blocks below it are searched too. The result holds only within its branch epoch.

A block without any saved event was still refused, where a node answers `[]`, since its hash was stored nowhere. An unknown hash now asks the leader to fetch the missing headers
and to prepend them to the header chain. They must link to its lowest hash, so no backend can supply another branch. Fetching them after each backfill
was rejected: few deployments would use those 256 calls.

**Cost.** Until 256 further blocks are finalized, an unknown hash costs a scan of up to 256 blocks, and the first one up to 260 calls.
The request may be refused until they are done. It stays refused below a pruned header or a parent hash that never links.

**Tests.** `test_hash_of_a_recent_finalized_block_is_answered`, `test_hash_of_a_recent_finalized_block_without_events_is_answered`.
