# SQL on the cluster

## Problem

On 2 billion events the latest ten swaps exceeded the limit of 30 s, since one node read the whole table. The targets on 200 cores were
0.3 s for that, 2 s for a pool's daily volume and 10 s for the top ten pools.

## Where to split

| Option | Verdict |
|---|---|
| DuckDB's optimized plan | It has no JSON form with an Arrow scan or a `BIGNUM` constant, and we found no way to run a part of one. |
| `EXPORT_STATE` for every aggregate | `sum(BIGNUM)` can't export its state. Used for variance and covariance only. |
| The syntax tree, with our own resolution of aliases, ordinals and `GROUP BY ALL` | It would repeat the binder, and differ from it somewhere. |
| The syntax tree, with no resolution | Chosen. |

A fragment is the original `SELECT` with more outputs: any one row of each group, and the partial aggregates. The rest is the original
`SELECT` over those rows, with only its aggregate calls replaced. Both then bind names as the original does, `ROLLUP` and windows need
nothing, and DuckDB prunes the unused columns. A fragment that does not bind by itself, or whose types Arrow would change, is dropped.
Running it over empty tables tells which columns and predicates each scan gets.

Generated queries and a list of unusual ones compare the two plans. They found two differences. A column that is named by its
expression, such as `sum(tick)`, showed its new text in `to_json` and `SUMMARIZE`. And `last(a ORDER BY b) FILTER (...)` was null if the
filter left one part no row; that took about 900 queries, so every aggregate is now also tested with such parts. 4,000 then agreed
(`CHAINFILL_SQL_SEEDS=100`).

For `ORDER BY block_timestamp LIMIT n` I first stopped an ordered scan at the first later key. That is wrong on a chain whose timestamps
decrease. Now one pass reads only the key from that end of the chain. Any n rows give a valid bound, and a second pass applies it.

## Limits that were found

The first run on the full store (25 storage nodes of 4 cores, cold) gave 0.17 s for the latest swaps and 21.8 s for the top pools.
By two sampled nodes, the readers took about 760 CPU-seconds and the fragments 380. One API process took 10 to pass the partial results on.

Gains of each change, on a busy machine with 30 million events and 180,000 pools:

| Change | Before | After |
|---|---|---|
| The segment decoder skips unused columns: readers of `count(*)` | 3.0 CPU-s | 1.1 |
| The same, readers of the top pools | 7.5 CPU-s | 6.8 |
| A scan probes a segment's index once, not for each batch: time outside the kernels, a swap | 179 ns | 85 |
| Prefetching the dictionary for a sparse selection: the kernel, a V2 swap (no gain for V3) | 168 ns | 142 |
| `sum(BIGNUM)` adds values below 2^94 as `HUGEINT`: the fragment, a row | 308 ns | 176 |
| Flat events are read in place, without tokens: building the columns of a swap | 133 ns | 79 |
| No `first()` for a column that is a group key | 99 ns | 78 |

`CASE` (240 ns) and clamping (219 to 274 ns) were slower ways to divide the sum than `TRY_CAST` with `FILTER`.

**Merging on the node.** Pools are so unevenly busy that each task returns most of them, so larger tasks gain little. A task that fans out
would hold a reader while it waits, and could not be hedged. So a node stores results for a minute and merges them when asked.

**Memory.** A window of 200 results of `count(DISTINCT transaction_hash)` would be about 10 GB (estimated). A task therefore returns only
the size of a result beyond its share, and runs again in a narrower window. A fragment emits its groups and starts again at 128 MiB.

**Hedging** by the history of all tasks would hedge every task of a costly query that follows a cheap one. Each scan uses its own median.

A test with real nodes found that every task on a storage node failed under uvloop. The fallback to the API node had hidden it.

## On separate machines

The top ten pools on 499 million events and 6 storage nodes of 4 cores, which is the full store's load per core. Three runs each, in this
order and not alternated. The processors differ by up to a factor of two, and a node's copies are as large as its memory.

| Version | Seconds |
|---|---|
| Merging on the node (89ad7c5), first runs after the backfill | 12.5-16.4 |
| The same after a restart | 11.1-11.9 |
| Groups stay on their first holder; flat events are read in place (de4f446) | 10.6-11.7 |
| An idle node takes groups that it also holds (a1b62ed) | 10.6-13.0 |

The last change gained nothing here, probably because a group that is taken over is read from disk. It was meant for 24 nodes, which at
de4f446 were idle for about 40% of the query. One wave of large tasks for a pool's daily volume was slower than several small ones
(1.7 s against 1.4 s), but each task costs the API process 4 ms, half of it for the TLS handshake. The size is now between the two.

On the full store, de4f446 with 24 nodes took 13.7-14.1 s for the top pools and 2.8-3.9 s for the busiest pool's days. With the later
changes together and 22 nodes (1ffb5d3), they took 12.0-13.3 s and 2.1-2.8 s. The top pools need about 800 CPU-seconds, extrapolated from
two nodes, which is 9 s on those 88 cores.

Two faults showed only there:

- Skipped columns were left undefined. After a hedge, a merge compared two copies of a row and failed. They are now zero.
- With a node paused during it, the query exceeded 30 s: new groups kept going there. A node that leaves a task unaccepted for 1.5 s
  is now avoided, and its stored results are computed again at once. The query then took 14 and 23 s, and 14 s with a kill.

## Left

- A join is not split. Sending a small table to the fragments would cover most that are written.
- Two tables read the same row groups twice.
- Each task opens a TLS connection.
- `BIGNUM + BIGNUM` takes DuckDB 65 ns.
