# One block was saved with two numberings, so its events were out of order

**Found by** the provider fault campaign, seed 342895960: a wrong digest with the right event count. It repeated in 8 of 12 runs.
In a block above the result cap, some contracts' events had the `logIndex` of the receipts, and the others that of `eth_getLogs`, which was 1,000 higher.

**Cause.** Such a block is read by splitting its filter, on the assumption that `eth_getLogs` answers every part. But `query_block` checks an empty answer
against the receipts, and returned their logs if the repeated query was refused or empty too. A lagging backend's `[]` for a part that was still above the cap was enough.
The filters of a plan had the same fault: they were aligned only if the logs were many and a second `eth_getBlockReceipts` succeeded.

**Fix.** A read collects the receipts that it has taken logs from, and the other parts and filters get their indexes. If the repeated query exceeds the cap, the part is split further instead.

**Cost.** The queries of that split. Nothing changes in the saved rows if both methods number alike.

**Still open.** Separate tasks, such as those of sources that were added at different times, compare no logs. A review suspected that, and a test of the real programs shows it.
One source is saved from an endpoint that numbers logs per block. `apply` replaces it with one that numbers them per transaction, and then adds a source.
Two logs of one transaction get the indexes 3 and 1, and are served in reverse order. With equal numberings, or after a `repair` of the block, the order is right.
A task that reads receipts beside one that reads `eth_getLogs` can differ in the same way, by the code.

**No fix has been tried.** Keeping a chain on one numbering would stall it once those endpoints are removed. One that remains: before a config switch, compare the saved logs
of the blocks that gain events with the current endpoints, and repair the blocks whose indexes differ. It reads saved events again, which an `apply` avoids today.

**Tests.** `tests/ingest/test_block_numbering.py`, and the expected failure in `tests/end_to_end/test_mixed_numbering.py`.
