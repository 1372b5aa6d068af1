# Proving a range complete

Providers answer HTTP 200 with nothing, a prefix or a suffix. The question was how to notice that at almost no cost in calls.
Call ratios are against the simulator's floor, for the fetcher alone with known children (`tests/ingest/fetch_driver.py`),
seed 1, single runs. [sudden-faults.md](sudden-faults.md) later replaced "two answers and a header", and the rule for sparse tails.

## The model

A response is taken to be a contiguous part of the truth. It proves the span from its first log to its last, and only claims
that the rest of its range is empty. Spans join where they share a log, claims are votes, and a log inside a claim refutes it
(`ingest/sources/get_logs/range_proof.py`). One structure then covers hidden caps at either end, lag, random `[]` and pruning.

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

## Cheaper empty ranges

End to end, all calls over the floor, seed 11, on the "mostly empty" chain of docs/performance.md. The active chain has 99 undeclared
token transfers for each other operation.

| | Active chain | Chain with almost no logs |
|---|---|---|
| Two answers and a header | 2.07 | 2.05 |
| Witnesses: other contracts' events in the filter (`ingest/sources/get_logs/sentinel_events.py`) | 1.47 | 2.10 |
| No header while witnesses are steady. The forecast, which sees only the filter's own logs, had kept asking for one | 1.19 | |
| A confirmation's batch also holds the first answers for up to 10 more ranges, and one header for all | 1.19 | 1.78 |

The rarest events of a sample are chosen, not the busiest: a popular token would exceed the result cap. A change of witnesses
restarts the proof, since a log of the new filter would refute a true claim about the old one.

Where nothing can witness a range, the second answer remains. Asking again for only a sample was rejected once more, by
calculation: an endpoint that answers `[]` once in 200 passes 128 tests half of the time, then loses one range with logs in
200, and a 10% sample sees a tenth of those losses. Holding commits or refetching after a contradiction does not help with a
contradiction that never comes. Skipping headers far below the head fails when a node starts to sync again.

Three fresh seeds, before and after everything here:

| | Active chain | Chain with almost no logs |
|---|---|---|
| Before | 2.11, 2.23, 2.22 | 2.04, 2.23, 2.18 |
| After | 1.18, 1.16, 1.21 | 1.74, 1.85, 1.82 |
| With the fix below (f9ffd43) | 1.18, 1.17, 1.35 | 1.75, 1.86, 1.81 |

**Witnesses lost logs at first.** A response with fewer than 8 logs has its tail accepted without a header. Witnesses brought ranges
under that rule that had been empty, and so had needed one. A node whose head fell into such a tail lost the logs after it. A
review found it; a response with only witnesses no longer qualifies. The runs below, from before the fix, had lost no log:

| Test | Runs |
|---|---|
| `tests/ingest/test_sentinel_events.py`'s chain: 9 faults, `[]` at 0.5%, 2% and 40% among them, at 3 densities of witnesses, 20 seeds | 540 |
| The simulator under a range cap: 12 fault and dialect profiles, both chains, 15 seeds | 360 |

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
