# One endpoint's hanging receipts made `latest` unreadable

**Found by** an independent tester (a model).

**Symptom.** One of two endpoints never answered calls for receipts. 30% of the reads with `to_block=latest` were refused.

**Cause.** The polls of all endpoints share one read of a new block's logs and receipts. [`HeadFallback`](bug-hanging-log-queries.md) turned to another endpoint only
once the first had answered no call for logs for its hedge delay. That delay may be 3 s, and each `eth_getLogs` response excused the endpoint for another one.
A confirmation expires after 4 s.

**Fix.** The duration of the whole read counts, whichever call delays it. After 1 s (3 s for more than 16 blocks, and up to 3 s for a distant endpoint) every other endpoint
that has the last header reads the blocks too. If the first endpoint and another one have both replaced that block, the read fails, so that the polls see the reorg.

**Result.** `chainfill run` with two simulated endpoints, a reorg about every 15 s, and a proxy that holds one endpoint's receipts calls. One run of 40 s each, on a loaded machine.
A refused read waits 2 s, so 8 refusals are 16 s. All digests were exact.

| Fault | Block time | Refused reads, before | After | Calls, before | After |
|---|---|---|---|---|---|
| Receipts hang | 1 s | 8 of 174 | 0 of 268 | 273 | 352 |
| Receipts hang | 0.25 s | 10 of 133 | 0 of 302 | 601 | 737 |
| Receipts hang from the start | 2 s | 2 of 241 | 0 of 288 | 332 | 266 |
| 500 ms of latency on both | 0.25 s | 1 of 318 | 0 of 321 | 885 | 965 |

**Cost.** A head read that takes over a second is sent to every endpoint.

**Tests.** `test_hanging_receipts_are_hedged_before_the_confirmation_expires`, `test_hanging_read_of_a_replaced_block_is_aborted`.
