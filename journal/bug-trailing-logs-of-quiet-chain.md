# A catch-up saved trailing logs as empty blocks, without blooms or below 256 empty blocks

**Found by** an independent tester (a model), who got 70 of 72 events, and by a review and runs against a mock node, which found the last three causes: 44 of 78 events under a cap of 5 blocks, and 770 of 798 at a first start.

**Causes.** The [check at the end of a task](bug-unchecked-catch-up.md):

- chose the blocks to read by their blooms, and so none on a chain without,
- gave up after 256 empty blocks,
- did not suspect a block with a transaction but neither a bloom, logs nor receipts, which the follower hands to the workers,
- came after the queries, and only for the task's last range. Earlier ranges were saved by then, and an index that had caught up meanwhile passed,
- did not run at the first start, where only the blooms of the history audit showed a lag.

**Fix.** Without blooms, the blocks with transactions above the highest served log are read from their receipts. One whose receipts are `null`, on an
endpoint that serves others, is awaited. The search goes through up to 2,048 empty blocks, and stops at once if a block above the task has a log.
It now precedes the first query to each endpoint, in every task that ends above, or within 2,048 blocks below, the end of the audited history.
A first version repeated the task's last query after the check, which left the earlier ranges uncovered. A second one searched only within 2,048 blocks of the head, and saved 74 of 78 events.
A suspect block is now also cleared by a receipt of a later block.

**Cost.** One to three more queries for each filter of such a task, at the first start too. Up to 2,048 headers for each such task on a chain without any later log, and without blooms their receipts too.
On a chain without blooms, a transaction that never gets a receipt is awaited until a later one does.

**What can't be fixed.** An index that trails by more than 2,048 empty blocks looks like a quiet chain in every `eth_getLogs` response. Only the header of the one block with
events differs, so telling them apart takes a header for each block of the catch-up: 345,600 for a day of 0.25 s blocks. A catch-up [now pays that](bug-trailing-logs-below-empty-blocks.md).

The wait at a matching bloom without logs can't be ended by a timeout. Take a last active block with one transaction, whose receipt is `null`.
On an honest Ethermint chain that transaction has failed and left its bloom bits. On a faulty node it has an event, and the indexing has stopped before it.
Every answer is equal until the node indexes a later transaction, so a timeout that frees the first would lose the event of the second.

**Tests.** `tests/ingest/test_catch_up_limits.py`, `test_unindexed_block_is_found_below_the_last_blocks[no_blooms]`.
