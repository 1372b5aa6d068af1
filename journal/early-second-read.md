# Sending the second read before the first has ended

**Problem.** Without a usable root, `latest` was refused from 1 s of latency on: in 1 to 3% of the reads at 1.0 s, and in 72 to 79% at 1.5 s (2 s blocks, `timeout=0`).
It needs a poll of under 4 s whose head is at or below the watermark. So a block must pass about 3.2 s after it appears. The rest goes to the poll interval and to the reader's estimate of a poll's age.

| Round trips from a block to the watermark | With roots | Without, before | Without, now |
|---|---|---|---|
| The poll, then receipts beside `eth_getLogs` and the chain id | 2 | 2 | 2 |
| The rest of the previous round, since rounds ran in series | | 0 to 2 | |
| The header of another endpoint, unless its *last* poll had a stored head | | 0 to 2 | |
| The range query with its anchor | | 1 | 0.1 s |

## Options

| Option | |
|---|---|
| Both reads at once | A sole endpoint's two answers then show one moment. With a gap of 10 ms, the row `slow_endpoint_omits_a_new_log_only_at_the_moment_of_the_first_read` serves a wrong block |
| A fixed delay after the first read *starts* (not built) | That read may wait for permits, retry, or wait 2.5 s for an index. The second read would then be the earlier one |
| Overlapping rounds (not built) | They remove only the second row |
| Querying an endpoint before a poll has shown the block (not built) | It would save a round trip beside one that trails, but each early try is an `eth_getLogs` above its head, which many providers answer with an error |
| A gap of 100 ms after the first read's *last* request (chosen) | The reads are as far apart as they always were at a latency of 100 ms. If the first read sends a further request, the response is discarded and the round queries as before |

`head/early_queries.py` only prefetches responses. The rounds still decide which endpoints are awaited, and compare each response with the stored rows.
An early query goes only to an endpoint with 250 ms of latency or more, after an unproven block, and within 30% of its rate. So a chain with roots or a fast provider makes the same calls as before.

**Wrong guess.** At first a *sent* query counted as evidence that the endpoint has the block. If all of a round's queries fail, it reads the receipts of the endpoints that have the block, and so would have passed without one that still showed a longer old branch. Found by review. Now only a response counts, and [that read waits too](bug-failed-queries-skip-endpoint.md).
That fix at first ignored a query that was sent while the round asked for the endpoint's header, and so lost the whole gain beside a trailing endpoint with 2 s blocks.

## Results

The whole indexer in the scenario table's virtual time, 60 s each, with a read every 50 ms at `timeout=0`. The median delay runs from a block to the watermark. One run each.

| Block time | Latency of each endpoint | Delay before | Now | With roots | Refused before | Now |
|---|---|---|---|---|---|---|
| 2 s | 30 ms | 0.42 s | 0.41 s | 0.39 s | 0 | 0 |
| 2 s | 0.5 s | 1.68 s | 1.27 s | 1.16 s | 0 | 0 |
| 2 s | 1 s | 3.16 s | 2.25 s | 2.14 s | 0 | 0 |
| 2 s | 0.7 to 1.3 s | 3.37 s | 2.51 s | 2.16 to 2.38 s | 4.6% | 0.1% |
| 2 s | 1.25 s | 3.95 s | 2.80 s | 2.69 s | 13% | 0 |
| 2 s | 1.5 s | 4.65 s | 3.25 s | 3.16 s | 73% | 3.4%, as with roots |
| 0.25 s | 1 s | 4.15 s | 2.67 s | 2.57 s | 88% | 0 |
| 2 s | 30 ms and 1 s | 2.94 s | 2.20 s | | 0.5% | 0 |
| 2 s | 1 s, and 1 s trailing by 1.3 s | 4.30 s | 3.48 s | | 45% | 0 |
| 2 s | 1 s, and 1 s trailing by 2 s | 4.79 s | 4.10 s | | 70% | 31% |
| 0.25 s | 1 s, and 1 s trailing by 0.5 s | 5.28 s | 2.76 s | | 100% | 0 |

`python -m benchmarks.head_freshness --no-receipts-root --read-timeout 0 --seconds 30`, with three seeds on a busy machine, refused 1.3 to 2.7% before and none now at 1.0 s. At 1.5 s it was 72 to 79%, and is 4 to 11%.

`python -m benchmarks.head_cost medium fast --seconds 30 --latency-ms 500`, one run each, gave these median delays and the head's calls for each block. At 30 ms, no delay differed by more than 0.09 s, and no count by more than 0.6.

| Block time | Without roots, before | Now | With roots, before | Now |
|---|---|---|---|---|
| 2 s | 1.71 s, 12.7 | 1.34 s, 13.5 | 1.29 s, 9.6 | 1.19 s, 9.7 |
| 0.2 s | 2.22 s, 3.98 | 1.68 s, 4.02 | 1.62 s, 3.14 | 1.58 s, 3.18 |

## What is left

- At 1.5 s, two round trips use up the 3.2 s, with roots too.
- Beside an endpoint that trails by *d*, a block takes *d* and two of its round trips. The *d* is the price of [waiting for it](bug-trailing-endpoint-ignored.md).
- A first read of several round trips, as without `eth_getBlockReceipts`, is still followed by a whole one.
- Beside an endpoint limited to 3 calls a second, 98% of the reads are still refused. The head may use 4.8 calls for each 2 s block. Polls, the header, the two calls of the second read and the third read would take about 6.6 by our count, and background verification takes about half of that endpoint's calls.
