# One block was saved with two numberings, so its events were out of order

**Found by** the provider fault campaign, seed 342895960: a wrong digest with the right event count. It repeated in 8 of 12 runs.
In a block above the result cap, some contracts' events had the `logIndex` of the receipts, and the others that of `eth_getLogs`, which was 1,000 higher.

**Cause.** Such a block is read by splitting its filter, on the assumption that `eth_getLogs` answers every part. But `query_block` checks an empty answer
against the receipts, and returned their logs if the repeated query was refused or empty too. A lagging backend's `[]` for a part that was still above the cap was enough.
The filters of a plan had the same fault: they were aligned only if the logs were many and a second `eth_getBlockReceipts` succeeded.

**Fix.** A read collects the receipts that it has taken logs from, and the other parts and filters get their indexes. If the repeated query exceeds the cap, the part is split further instead.

**Cost.** The queries of that split. Nothing changes in the saved rows if both methods number alike.

**Not covered.** Separate tasks, such as those of sources that were added at different times, share no receipts. Each prefers the numbering of `eth_getLogs`,
so by the code they can differ only if that method does not serve one of them. That was not reproduced.

**Test.** `tests/ingest/test_block_numbering.py`.
