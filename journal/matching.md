# Matching logs to sources

Every fetched log is matched, against up to 2 million children whose addresses anyone can choose. Figures are
CPU ns per log, under the conditions in log-parser.md: 180,000 children with Zipf traffic, and 10% of the logs
from other contracts.

## The address table

Entries are dense arrays in insertion order, under a linear-probing index of 4-byte slots that also hold bits
of the hash. That takes 36 bytes per entry of capacity, 75 MB for 2 million children. Entries stored in the
slots would save a cache miss but take 128 MB at the same load; that layout was not built.

Vanity addresses share prefixes or suffixes, so no part of an address is a usable hash. The hash is a sum of
all five words times random keys, then mixed. A test checks the longest probe run for addresses that differ
in two bytes only.

With 2 million children, adding all in batches of 1,000 takes 0.33 s, and a rollback that drops a few takes 1 ms.

| Change to the lookup | Before | After | Kept |
|---|---|---|---|
| Three passes over chunks of 128 rows, each prefetching for the next (single runs) | 63 | 33 | yes |
| One aligned allocation, so that the table gets huge pages (timed right after a parse) | 48-52 | 38-39 | yes |
| Address and value in one 32-byte entry, on top of that | 38-39 | 38 | no |
| Index at most a quarter full, not half | 39-40 | 36-38 | no: twice the index memory |

## Selecting rows

`select` returns a view when every row matches. Otherwise it called `numpy.take` per column, until worker-cpu.md.

| Change | Before | After | Kept |
|---|---|---|---|
| One `memcpy` per run of consecutive rows, for all columns | 65-74 | 81-83 | no |
| Runs for the `data` column only | 15-18 | 17-19 | no |

## Result

| Case | Match | Match and select |
|---|---|---|
| 10% of the rows dropped | 59-89 | 98-129 |
| No row dropped (one run) | 77 | 77 |
| 2 million children (one run) | 94 | 170 |

The target of 40 ns for both is missed. A 7 MB body passes through the caches between two calls, so the table
and even the interpreter start cold. In one run, before huge pages, the lookup took 41 ns, the event table 17
and the NumPy calls around them 20. Selecting copies about 300 bytes per log again. A backfill now saves
that copy by dropping the rows inside the merge of its filters (worker-cpu.md).
