# One block was saved with two numberings, so its events were out of order

**Found by** the provider fault campaign, seed 342895960: a wrong digest with the right event count. It repeated in 8 of 12 runs.
In a block above the result cap, some contracts' events had the `logIndex` of the receipts, and the others that of `eth_getLogs`, which was 1,000 higher.

**Cause.** Such a block is read by splitting its filter, on the assumption that `eth_getLogs` answers every part. But `query_block` checks an empty answer
against the receipts, and returned their logs if the repeated query was refused or empty too. A lagging backend's `[]` for a part that was still above the cap was enough.
The filters of a plan had the same fault: they were aligned only if the logs were many and a second `eth_getBlockReceipts` succeeded.

**Fix.** A read collects the receipts that it has taken logs from, and the other parts and filters get their indexes. If the repeated query exceeds the cap, the part is split further instead.

**Cost.** The queries of that split. Nothing changes in the saved rows if both methods number alike.

**Sources that were added at different times.** Their tasks compare no logs. One source was saved from an endpoint that numbers logs per block. `apply` replaced it with one that numbers them
per transaction, and then added a source. Two logs of one transaction got the indexes 3 and 1, and were served in reverse order.

| Option | Result |
|---|---|
| Keep a chain on one numbering | It stalls once those endpoints are removed |
| Store each record's endpoint | Existing stores lack it, and a URL's numbering can change |
| Check the stored rows against each other | The indexes 3 and 1 are valid in one numbering |
| Fetch the shared blocks again | Two busy sources share every block |
| **Compare a sample before the switch** | Chosen |

For each added record and each record that it overlaps, the leader picks up to two shared blocks, and prefers a shared transaction and a late one, since all numberings agree on a block's first.
One response must reproduce the indexes of both records. Otherwise those blocks are repaired. That costs up to two calls a pair where the endpoints number alike, and none if the records share no block.
The leader reads the added records once, and at most 8 windows of about 8,192 rows of each pair.

After three repairs, a sample that is still out of order stalls the switch, and one that only has other indexes is accepted.

It is only a sample, and covers neither sources that backfill in separate tasks nor a record that is repaired alone. [Verification compares every block](verifying-log-indexes.md).

**Tests.** `tests/ingest/test_block_numbering.py` and `tests/end_to_end/test_mixed_numbering.py`.
