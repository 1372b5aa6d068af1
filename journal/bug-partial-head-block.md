# A partly served head block was answered as complete

**Found by** the review of public reports, and shown on a running indexer by an independent tester (a model).

**Symptom.** For 5 s, `eth_getLogs` had only the first of a new block's three transactions. Every query for the block returned one event with HTTP 200.

**Cause.** Only an empty response needed evidence. One with any log was saved, and compared with a range query 8 to 48 blocks later.

**Fix.** `ReceiptChecker` compares each head block whose bloom may match with its receipts before the commit, and adds the logs that only they have.
The receipts are requested together with the logs. Without `eth_getBlockReceipts` it reads the block's unfiltered logs, and the receipts of the
transactions from the last log's on, or of all if a log index is skipped. A block is refused while its receipts lack transactions, or its bloom shows more logs
than are served. One that no receipts verify stays pending until its [recount](bug-skipped-head-recount.md).

**Rejected.** Delaying each block until a second query agrees: no delay is known to suffice, and every block would be late. Refusing a block
without a time limit: some chains have bloom bits of reverted transactions, and a receipt may be unavailable for good, so a refusal [can end](bug-expired-head-refusal.md).
A first version refused blocks for 5 s on gateways that answer `null` to every receipt call. A request for the receipts of an old block now tells
those from a node whose receipts trail the head. At first it needed a known log and `eth_getBlockReceipts`, so an independent tester (a model) got partial
blocks after a restart, and from an older node. Now any older block with logs serves, for both methods.

**Cost.** One call, with the block's receipts, for each head block that may have events: 819 calls instead of 219 for 600 such blocks in polls of three.
About four calls for a block on an endpoint without `eth_getBlockReceipts`.

**Tests.** `tests/rpc/test_head_receipts.py`, `tests/end_to_end/test_late_logs.py`.
