# A catch-up saved trailing logs as empty blocks, without blooms or below 256 empty blocks

**Found by** an independent tester (a model), who got 70 of 72 events, and by a review, which found the last two causes.

**Causes.** The [check at the end of a task](bug-unchecked-catch-up.md):

- chose the blocks to read by their blooms, and so none on a chain without,
- gave up after 256 empty blocks,
- did not suspect a block with a transaction but neither a bloom, logs nor receipts, which the follower hands to the workers,
- passed if the index caught up between the task's query and the check, although the task's response lacked logs.

**Fix.** Without blooms, the blocks with transactions above the highest served log are read from their receipts. One whose receipts are `null`, on an
endpoint that serves others, is awaited. The search goes through all empty blocks within 2,048 of the head, and stops at once if a block above the task has a log.
When it passes, the task's last query is repeated and compared, and a task that had to wait is fetched once more.
A suspect block is now also cleared by a receipt of a later block.

**Cost.** One more query for each filter of such a task. Up to 2,048 headers on a chain without any later log, and without blooms their receipts too.
On a chain without blooms, a transaction that never gets a receipt is awaited until a later one does.

**What can't be fixed.** An index that trails by more than 2,048 empty blocks looks like a quiet chain in every `eth_getLogs` response. Only the header of the one block with
events differs, so telling them apart takes a header for each block of the catch-up: 345,600 for a day of 0.25 s blocks.

The wait at a matching bloom without logs can't be ended by a timeout. Take a last active block with one transaction, whose receipt is `null`.
On an honest Ethermint chain that transaction has failed and left its bloom bits. On a faulty node it has an event, and the indexing has stopped before it.
Every answer is equal until the node indexes a later transaction, so a timeout that frees the first would lose the event of the second.

**Tests.** `tests/ingest/test_catch_up_limits.py`, `test_unindexed_block_is_found_below_the_last_blocks[no_blooms]`.
