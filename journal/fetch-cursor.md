# Fewer calls on bursty chains

**Problem.** On [bursty chains](bursty-chains.md), version 0.1.0 took 2.25 to 3.06 times the floor in calls, unless other contracts'
logs filled the ranges. Every gap cost 10 to 15 calls, and one burst misled the forecasts of all filters.

`FilterCursor` now decides every call of a filter without I/O. It goes forward first and closes the gaps afterwards, when the logs on
both sides are known. The forecast weights each other filter as a predictor by its measured error, and aims by the observed residuals.

[Topic tiers and a sliding window](topic-tiers.md) have since replaced parts of both.

## Each heuristic alone

Calls over the floor for the fetcher alone against the simulator (`tests/ingest/fetch_driver.py`): six long tasks, known children,
no head, seed 11, one run each, all digests exact. The chains are rows of `benchmarks/provider_floor.py`, except for *smooth*, which is
`full` at scale 0.002 with 2,000 results a call. Repeated runs differed by up to 0.03.
A real backfill has more and shorter tasks, and [takes more](../docs/performance.md#at-the-providers-floor).

| Heuristic | Chain | Without | With |
|---|---|---|---|
| Dividing a filter into up to 8 partitions | `steps` | 1.64 | 1.53 |
| | Smooth | 1.70 | 1.19 |
| Other filters as predictors | `false-positives` | 1.95 | 1.70 |
| Only a quarter of the partitions in flight | `steps` | 1.54 | 1.53 |
| Windows of up to 320 forward queries | `range-cap-10-quiet` | 4.04 | 1.75 |
| | `range-cap-2000` | 2.84 | 1.63 |
| A window's checks in batches of their own | `range-cap-10-quiet` | 1.92 | 1.75 |
| Sentinel events | `range-cap-10-active` | 1.65 | 1.17 |
| | `range-cap-2000` | 1.59 | 1.63 |
| Padding narrow ranges only once in 256 blocks | `range-cap-10-active` | 1.30 | 1.17 |
| Bridging queries | `range-cap-10-active` | 1.18 | 1.17 |
| A query that starts inside a long gap (a defence) | `range-cap-2000` | 1.60 | 1.63 |

The limit on partitions in flight shows no gain here, and is a candidate for removal. Bridges were not measured alone on a chain without
a range cap, for which they exist. The empty epochs of `range-cap-2000` have no logs of other contracts, so each range there takes two queries.

## Forecasts, replayed offline

| Forecast | `steps` | The same without bursts | Smooth |
|---|---|---|---|
| One filter | 1.56 | 1.31 | 1.68 |
| A pilot with a sixth of the logs | 1.50 | 1.32 | 1.36 |
| 6 partitions, each by its own history | 1.68 | 1.48 | 1.44 |
| 6 partitions, pooled | 1.52 | 1.20 | 1.17 |
| 6 partitions, weighted by 1 / variance | 1.51 | 1.26 | 1.18 |
| 6 partitions, weighted by its square | 1.45 | 1.23 | 1.19 |
| **8 partitions**, the same | 1.36 | 1.22 | 1.19 |

With 33 address lists, pooling gave 2.5, each list's own history 1.96 and the weighted predictors 1.60. A pool's burst shows in one list only.

## Size

`ingest/sources/get_logs` went from 2,989 lines and 81 numeric constants to 3,745 and 75. The aim was fewer lines. The growth
includes the audit's workarounds, skipped block numbers, and proofs that hold in any numbering of the logs.
The backfill and the head still have separate retry loops and completeness rules.

## A cut start with added logs

Three cases lost logs, and `tests/ingest/test_cut_start.py` covers them:

- A narrow range is rarely padded. Its response lacked known logs of the first block, which exposed the cap, but its span still joined
  the proof. The first block of such a response is now a run of its own.
- If all logs of the first block are added, nothing contradicts the response. The first one that a constant cap cuts is the largest so
  far, so that one is treated alike. A cap that begins later, below an earlier count, still shows only at the next padded range.
  Padding every range would close that, at the cost in the first table.
- A pruned backend answered a query by hash with two of the block's logs. After an omission, the backfill compares such a block with
  its receipts.
