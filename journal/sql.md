# SQL

## Problem

Queries need exact 256-bit arithmetic, a sandbox, limits that hold, and 20 million events a second, without slowing
lookups. Segments hold raw, packed logs of several sources, so DuckDB can't read them as typed tables by itself.

## Exact integers

| Option | Verdict |
|---|---|
| `DOUBLE`, `HUGEINT`, `DECIMAL(38)` | They round, or can't hold 256 bits. |
| `BIGNUM`, passed as an Arrow extension type | Chosen. A sum costs 90 ns a value. But `abs`, `*`, `//`, `%` and `> 1e18` silently go through `DOUBLE`. |
| Macros that overload `abs` and `*` for `BIGNUM` | Failed. Implicit casts sent `abs(n::DOUBLE)` and `n * n` to the `BIGNUM` overload. With an overload for every numeric type, `abs(sum(n))` was ambiguous and decimals became doubles. |
| Look for implicit casts in the bound plan | Chosen. `abs` and exponent constants are rewritten, and the rest is refused with the exact form. |

DuckDB can't serialize a plan that has an Arrow scan or a `BIGNUM` constant. So the check binds against empty tables,
with such constants masked. It depends on the plan's JSON form, which is why DuckDB's minor version is pinned.

The first check listed the operations that must not round. Trying 125 expressions on known values found wrong answers that
it had missed: `a % 1e18` gave 0 for 10^18 + 1, `a IN [1e18]` and `INTERSECT` matched it, `1e30::BIGNUM` was off by 2 × 10^13,
and `TRY_CAST(a AS DECIMAL(38))` was null for every value. The check now lists the floating-point functions, so one that
nobody thought of is refused. Its first version refused `abs(a) UNION ALL b`, so all rewrites now precede any refusal.

The same review found three mistakes in handling text: a rewrite also changed `'abs(a)'` inside a string, a checksummed
address could never match a `string` argument, and a comment that ended in a chain's name and a full stop restricted the
next table to that chain. Pushdown was right: 71 predicates gave the same rows as over a materialized copy.

### Syntax trees and a list of exact functions

That version still edited the query's text, and looked only for conversions to `DOUBLE`. `median` of 10 and 1000 was 10,
because DuckDB treats a `BIGNUM` there like a string. `(2 * 1e30)::BIGNUM` was rounded. A time constant was changed wherever
its text occurred, also in `substr`.

| Option | Verdict |
|---|---|
| More text patterns | Each one fixes a symptom. |
| Edit DuckDB's JSON syntax tree, and print it with `json_deserialize_sql` | Chosen. A query that needs no edit runs as written. The printer turns `SHOW TABLES` into `DESCRIBE "tables"`, so it is not used needlessly. |
| Skip the tree if the plan of the query as written shows nothing | Failed. The binder folds constant arguments, so `bignum_multiply(7, 1e30)` showed no cast and gave 7000000000000000139192373870592. |
| Prevent that folding with `random()` | Failed. An alias of a volatile expression can't be referenced. A cast that fails, and is never run, has neither fault. |
| Tell written casts from implicit ones by their location | Not used: the body of a lambda has no location. Written casts go through `VARCHAR` in the checked plan instead. |

A `BIGNUM` now reaches only listed functions. The tests take all functions from `duckdb_functions()`, and compare the numeric
ones and the aggregates with Python, and all of them with their result for `HUGEINT`. That found two more faults:
`histogram(a, bins)` dropped the values above the last bin, and `reservoir_quantile` rounded. DuckDB also reads a 49-digit
integer with underscores as 1e57, so such constants become casts of their digits.

The tables that a query names come from its tree too. The engine asks the API process for them, so that one loads no SQL parser.

## Scanning

A table is a pyarrow dataset, so DuckDB hands over each scan's columns and predicate. The predicate is applied
exactly by pyarrow. Its text is also matched for index lookups, where a miss costs only time.

Top 10 pools over 40 million events, on a 32-core machine whose load average was 90 to 135:

| Readers | Wall time | CPU time | Voluntary context switches |
|---|---|---|---|
| 1 thread | 11.3 s | 14.7 s | 2,707 |
| 8 threads | 34.2 s | 48.9 s | 506,729 |
| 8 forked processes | 2.6 s | 19.0 s | 8,851 in the parent |

I expected threads to scale, since the kernels release the GIL. A row group takes several calls of tens of
microseconds, and each release hands the GIL to another thread. With processes, the parent has one thread per reader
that waits in a single `recv` per partition. Under a lighter load the same query took 1.7 s.

I extrapolated 4 s for the top 10 pools over 200 million events, and measured 26 s. The default reader count came from
`pyarrow.cpu_count()`, which follows `OMP_NUM_THREADS`, and the supervisor sets that to 2. The benchmark had hidden it by
setting `sql_threads`. With 16 readers the query took 6.7-12.2 s on the same busy machine, and the daily volume of the
busiest pool fell from 4.6 s to 0.7-0.8 s.

## Isolation

DuckDB's memory limit does not cover every allocation, and an interrupt is only cooperative. A separate process can be
killed for time, memory or a disconnect. [bulk-service.md](bulk-service.md) and
[sql-confinement.md](sql-confinement.md) describe the processes, and [distributed-sql.md](distributed-sql.md) the later plan.

## Export

At first the command converted the API's Arrow stream itself, as recorded here. The server's readers now do that.

| Parquet writer, 2.5 million swaps | Wall time | CPU time |
|---|---|---|
| DuckDB, 4 threads, Snappy | 3.1 s | 8.8 s |
| DuckDB, 4 threads, uncompressed | 2.7 s | 8.1 s |
| pyarrow, 1 thread, Snappy, dictionaries on repetitive columns only | 3.4 s | 3.4 s |

I chose DuckDB for its parallel writer, and it was barely faster at 2.6 times the CPU. With pyarrow the command
writes 620,000 to 660,000 events a second, start-up included. That misses the target of 2 million. The next limit is
the server: one API process streamed the swaps of one source at 0.8 to 0.9 million a second, since it scans and drops
the source's other events. Reaching the target needs several block ranges in flight, with one writer each.

| Version, 10-12 million swaps on a busy machine, one or two runs | Events a second |
|---|---|
| One connection and one pyarrow writer | 650,000 |
| Six ranges at once, four decoding threads, DuckDB's parallel writer | 390,000-450,000 |
| Ten ranges, each converted by pyarrow in a process, and the files concatenated | 1,320,000-1,380,000 |

Decoding does not scale on threads (3.6 million rows: 6.4 s on one, 4.7 s on four), and DuckDB's writer took 16 CPU-seconds
where pyarrow's took 4. Concatenating means shifting the offsets in each footer, which no library that we use offers.
Zstandard at level 1 took the time of Snappy for 99 bytes a row in place of 181.

Ranges are sized by the bytes of earlier ones. From the sparse start of a chain that gave only 530,000-620,000 a second,
probably because they had grown so wide that a few held most events. Each is now at most a 48th of the remaining blocks,
and that export ran at 0.96-1.13 million on an idle machine; the two were not timed side by side.

pandas, Polars and DuckDB opened the Parquet file, and pandas and Polars the CSV and NDJSON files, with equal exact
sums. That was a one-time check, since the tests don't depend on the first two.
