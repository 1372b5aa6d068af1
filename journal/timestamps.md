# Timestamps that logs lack

## Problem

A worker fetched a header for each block with events before it saved a segment. On the `timestamps` rows of
`benchmarks/provider_floor.py` (400,000 blocks, 1.7 million events, about 85 calls a second), 2.5% of the backfill was done after
150 s. With timestamps in the logs, all of it takes 40 s.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where late timestamps live | Rewriting each segment writes the history twice, and can't serve a lookup's few blocks | Pages of 32,768 blocks that a scan joins to its rows. New timestamps go through the commit log first |
| Who fetches for a query | The API process, which has no share of the rate budget and no check of the network | The leader, on a request in the metadata store |
| Which chains have a rule | Inferring one from samples: two blocks that are 1 s early and late cancel out, so the result is an estimate | A table by chain id, which samples check |
| Form of a rule | One each for fixed block times, missed slots and non-decreasing timestamps | One: a minimum distance. A timestamp is known where its lower and upper bound meet |

## Results

On a busy 32-core machine, against the same seed with timestamps in the logs:

| Chain | Time to the head | Headers after the head, of all blocks |
|---|---|---|
| Fixed 2 s, one seed | 0.94 | 0.03% |
| 12 s slots with 1% missed, one seed | 1.07 | 6.8% |
| No rule, three seeds | 0.91, 1.06, 1.01 | 66-69%, those with events, in three earlier runs |

`benchmarks/timestamp_lookups.py`: 8 lookups of each kind far above the frontier, with no rule and the default timeout.

| Median, maximum | 100 calls a second | 25 calls a second |
|---|---|---|
| A transaction | 0.21, 0.28 s | 0.26, 0.40 s |
| 100 events of an address | 0.71, 1.23 s | 1.51, 1.59 s, for 17-36 events |
| 100 events of a time range | 1.24, 1.37 s | 1.47, 2.01 s, for 11-31 events; one 503 |

## What we had wrong

- That a low priority would keep the headers out of the backfill's way. Begun near its end, they made the time to the head
  1.19, 1.37 and 2.04. Any waiting request tells the scheduler and the network check that no rate is spare. They now start at the head.
- That bisection always pays. For a lookup's scattered blocks on the slot chain it saved little and cost round trips: 1.46 s and
  mostly short pages, against 0.78 s without it.
- Searching for both time bounds, with three headers a step, gave 503 for 5 of 8 time ranges at 25 calls a second. Searching only
  for the scan's start, with fewer headers a step and half the margin, gave 1 of 8. These three were not measured apart.
- That time filters may assume ordered timestamps until a header shows otherwise. One early timestamp above the frontier, or in a
  head block, was left out of a complete answer. Order is now assumed only for a table of chain ids, which the time range rows above need.
- That `eth_getLogs` may omit a late `blockTimestamp`, since the field is optional. Clients of 0.1.0 always got it.
