# A new block was served incomplete whenever its receipts were not read

**Found by** a review of the [receipt check](bug-partial-head-block.md) and of its [suspension](bug-receipt-check-stops-the-head.md).
An independent tester (a model) showed the other side: receipts that began to fail refused `latest` for 58 s.

**Symptom.** `eth_getLogs` had one of a new block's three transactions. The block was answered with one event if the check had suspended itself,
or if the endpoint had no receipts.

**Cause.** Receipts were the only evidence. Without them a block was saved unchecked, or refused until a timeout.

**Fix.** The log index is evidence too. A node indexes transactions in order, which the backfill relies on as well. So a block is complete if
the response that has its logs also has one of its last transaction, or of a later block.

- A suspension skips only the blocks that a later log in the same response covers. The others, usually one for each range, still get their
  receipts. If those take over 0.75 s, `IndexedLogReader` looks for a later log meanwhile.
- Without receipts, a block with logs waits for that evidence, for at most 60 s.
- If the receipts of the last verified block fail too, the method has failed and the new block is not merely too recent. It is then treated as on an endpoint
  without receipts. Refusals in the 40 s after the failure: none for an error or HTTP 403, 1 s for `null`, 11 s for a hang and 18 s for HTTP 429.

**Rejected.** Removing the suspension: in a run in which it never began, at 4 blocks and 10 calls a second, the follower was 7 s behind. Finalized blocks then go to the workers,
who rely on the order anyway. Waiting without a limit: on a quiet chain whose last transaction has no logs, nothing would ever arrive.

**Cost.** On an endpoint without receipts, a block whose last transaction has no logs waits for the chain's next log, at up to 4 calls a second for the
first 3 s. During a suspension a step takes one more call, or with only `eth_getTransactionReceipt` two.

**What can't be fixed.** Take a block that lists three transactions, and an endpoint without receipts that serves one log, of the first.
On an honest chain the others have no logs. On a faulty node they repeat the first one's event, so the bloom is the same, and are not indexed yet.
Every answer is equal, also if both serve logs of later blocks. To accept the honest block at any time is to accept the faulty one. So the recount is what remains for:

- a node that indexes out of order, or one transaction in parts, while receipts are absent or suspended,
- a node without receipts that takes over 60 s, demands addresses, or has no blooms and shows no log of the block.

**Tests.** `tests/rpc/test_head_indexing.py`, `test_partly_served_block_is_exact_or_refused_although_receipts_are_slow`, `test_partly_served_head_is_completed_by_slow_block_receipts`.
