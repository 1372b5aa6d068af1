# A catch-up saved trailing logs as empty blocks where the check lacked evidence

**Found by** an independent tester (a model), whose script was lost, and by a review of [the check](bug-trailing-logs-of-quiet-chain.md).
`chainfill run` lost an event behind a mock node in the first six cases. The last three were shown only by tests of the fetcher.

| The index trails, and | Cause | Fix |
|---|---|---|
| The endpoint requires an address | Without an unfiltered window, the search ended after 32 blocks | A log of the receipts is requested by its address |
| The bloom is saturated, or zero until the block is indexed | On a chain with blooms, both counted as "no logs" | Such a block's receipts are read if it has transactions |
| There is no `eth_getBlockReceipts` | Only the last four receipts were read | All are read |
| A header is refused | Its block was left out | It is repeated, then awaited |
| Receipts are refused on a chain without blooms | Only `null` was suspect | Any failure is, if the endpoint serves another receipt |
| It lasts for over 60 s on a chain without blooms | The audit chose the block by its bloom, found nothing, and passed the range | The audit gets the logs of the receipts |
| It trails by over 8,192 blocks | A fixed limit | The search goes on while it finds unserved logs |
| A first start's task ends over 2,048 blocks below the head | It was not checked | It is, unless a later log is known |
| Another backend answers the check | The gap's checks were headers, which every backend has | The log that ended the search is a third kind of check |

The common mistake was to take a failed or impossible read for a pass.

**What failed.** Starting an old task's search with 32 headers took 2.85 calls a range where the test allows 2.7, so it starts with 8.
Restarting the search for one absent header never ended behind lagging backends.

**Cost.** A gap that only headers confirm takes up to 5 more calls, or 22 for a window of 128 ranges. An old task without a later log takes about 12 more.
Blocks with transactions and a zero bloom cost their receipts. If a quiet chain's very last transaction never gets a receipt, a catch-up now waits for the next one.

**Left open then.** An old task passed if its last 8 blocks were empty, and a recent one if its last 2,048 were. See [bug-trailing-logs-below-empty-blocks.md](bug-trailing-logs-below-empty-blocks.md).

**Tests.** `tests/ingest/test_trailing_index.py`.
