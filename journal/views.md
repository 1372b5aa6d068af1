# Maintained views

## The problem

50 clients of one candle query got 12 answers a second, and 48% were refused. A view has to answer by key in a few hundred microseconds, follow each block at a cost that does
not depend on the history, and equal its SQL at every `to_block`.

## Where a read merges

The fixed cost of one DuckDB statement on no rows, in CPU milliseconds, decided this:

| Statement | Two sums by pool | Candles |
|---|---|---|
| A fragment | 8 | 12 |
| Merging partial aggregates and rendering JSON | 2.6 | 7.1 |
| The same, prepared | 1.6 | 3.7 |

A budget of 10,000 reads a second on 4 cores is 0.4 ms a read, most of which the HTTP stack takes. So a read cannot run SQL.

- **Partial aggregates by record, merged at read time.** This was the plan: a part names its records, and any subset can be reused. Not built, because each read would merge in DuckDB,
  or in a second implementation of every aggregate and of every expression over them.
- **Layers with cumulative state.** A layer has the groups that its blocks touch, each with its state and JSON as of the layer's last block. A read takes the newest layer with the key,
  and merging layers is "newest wins", with no SQL. A block costs two scans' fragments and two merges, over its own groups. Chosen.
  The price: a repair of an old block discards all layers above it, and the view is built again.

## What a layer names

Record ids do not work with cumulative state. The head's records are compacted continually, and each compaction would discard every later layer. A layer stores a cursor instead, and is valid
while that cursor could continue. That check already knows reorgs, repairs, config changes, restores and lost logs, and is scoped by source, so there is still no undo logic.
With the check removed, the seeded histories fail, which a test asserts.

## Merging

Size tiers alone merge everything into the base from time to time, and the next reorg of one block then rebuilds the view. So an unfinalized layer may span at most 4 blocks for each block above it,
and a first build stops at the finalized block before it does the rest.

## What went wrong

- The first version mapped its files, and checked a page once. Damage after that check would have been served. Pages are now read with `pread`, checked each time, and cached in the process.
  They shrank from 4,096 to 1,024 rows, so that a miss stays cheap.
- The engine had one database with all threads. On 30 rows a block took 52 ms of CPU time with 16 threads, and 21 ms with one, on a loaded machine. Small builds now use one thread.
- The engine opened its scans in turn, as a query's does. The API process now starts them together, and skips the engine if they are empty. It reads a few blocks itself, without a reader or a fragment.
- A read by key at an old block built the whole view. It now computes only its groups, until the block has had 16 such reads.
- `latest` waited for the update. At 2,000 reads a second and 2 s blocks that alone put the p99 at 60 to 180 ms. Once 4 requests wait, further ones get the previous block for up to 250 ms.
  Doing so always was rejected: a single client that has seen a block in a stream would find the view behind it.
- The first build relied on DuckDB to spill one `GROUP BY` with its sort. That worked for 1.8 million groups in 400 MiB on 4 threads, and ran out of memory in 280 MiB on 16, and in the default 2 GiB on the benchmark's largest view.
  The engine now sorts bounded runs, and merges them by key range.
- At 10,000 reads a second, 11 to 90% of the reads failed on 4 cores, the more the busier the host was. The early rejection did not know the route, so a rejection cost almost as much as an answer.
  With it, one process answers 2,300 to 2,650 a second of 7,000, on a loaded machine. The cache of responses was added before that was found, and its gain has not been shown.
- `create_sort_key` packs a short key into an integer, so every key ends with an empty text.
- Aave's `Transfer` events do not sum to a position, and a small repayment emits `Mint`. The example divides `value - balanceIncrease` by the index as the contract does.

## Left out

`count(DISTINCT)` has a state that grows with the group, so a block's cost would too. It is refused with the rewrite that works, as is a `UNION ALL` of aggregates.
A `SELECT` without groups is rewritten to group by a hidden id of its event and branch. Counting equal rows instead would have rewritten all copies of a row at each new one.
