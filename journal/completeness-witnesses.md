# Proving a range complete

Providers answer HTTP 200 with nothing, a prefix or a suffix. The question was how to notice that at almost no cost in calls.
Call ratios are against the simulator's floor, for the fetcher alone with known children (`tests/worker/fetch_driver.py`),
seed 1, single runs.

## The model

A response is taken to be a contiguous part of the truth. It proves the span from its first log to its last, and only claims
that the rest of its range is empty. Spans join where they share a log, claims are votes, and a log inside a claim refutes it
(`worker/range_proof.py`). One structure then covers hidden caps at either end, lag, random `[]` and pruning.

| Chain, honest provider | Calls / floor | Headers |
|---|---|---|
| 2,000-block cap, 1,000 logs per range on average | 1.05 | 8 of 2,103 calls |
| 10,000-block cap, 250 logs per range | 1.09 | 48 of 4,359 |
| 10,000-block cap, 5 logs per range, many ranges empty | 2.40 | 190 of 960 |

## Options that were rejected

- **A header with every request.** Twice the calls, and unsound when a batch is split among backends.
- **Asking again for only a sample of the empty ranges.** The ranges accepted before the first contradiction stay wrong.
  Every unwitnessed gap gets two answers and a header instead, which is the 2.40 above.
- **One header per run of empty ranges.** A head that falls and recovers within the run would pass.
- **No overlap when the last log lies in the last block asked for.** It would save up to 3%, but is sound only against a fixed
  count, not against a cap on bytes.

Not built: adding a busy contract to a sparse filter, so that every range has witnesses. It should bring the last row near 1.

## What failed

Found by running each fault on 30 or more seeds. The first seed passed every time.

| First version | Failure | Now |
|---|---|---|
| 8, 4, 3, then 2 answers, with empty answers counting as a quarter of a piece of evidence | With 40% random `[]` on a sparse chain, 3 of 30 seeds lost logs. An empty answer about an empty range is no evidence | Only answers with logs count. A known log (the canary) rides along with confirmations until there are 128. 0 of 30 |
| A sparse tail under a range cap was accepted from any endpoint with no known omission | Random prefixes lost logs on 4 of 30 seeds | Only after those 128 answers. 0 of 30 |
| 3 answers for an empty head block | 17 of 100 runs lost logs at 40% `[]` | Receipts: any log in them proves them real. 0 of 100 |
| 48 sampled headers to detect silent pruning | Missed it with logs in 1 block of 40 | Bisect for the first visible log, then read as many headers below it as should hold 12 blocks with logs. 30 of 30 at that density; 25 of 30 at 1 block in 300 |
| Every log inside the request was a witness | Stray logs of the last block, added to a truncated response, bridged the cut | A response with stray logs, or with a few logs after a long gap, proves no span if it may be cut |
| Avoid both the endpoints that voted and the one that failed | With two endpoints nothing was left, and the pruned one was asked forever | An endpoint refuted 16 times on one gap abstains |

The canary costs about 20 calls on the 2,000-block profile (2,085 before, 2,107 after).
