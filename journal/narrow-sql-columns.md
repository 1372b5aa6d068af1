# Narrow SQL columns and shared scans

## The problem

The top ten pools by volume took 13.5 CPU seconds on 40 million events, where ClickHouse takes 1.6 to 2.0. A profile had a quarter in the scan kernel, which ran once
for each table and expanded every word, a third in building and sending hex strings and `BIGNUM`s, and the rest in DuckDB's work on those two types.

## Options

| Option | Measured | |
|---|---|---|
| Sum in a kernel of the reader | 1.7 s in a prototype of one process | It needs an expression language of its own in a process with credentials, and helps only the aggregates that it knows. Not built |
| Arrow dictionaries for addresses | Not measured | DuckDB would still hash the text |
| Push casts through the syntax tree | Not built | It needs DuckDB's name resolution again: stars, aliases, unions by position |
| **The same SQL over other column types, checked by comparing two bound plans** | 4.0 to 5.4 s | Chosen. DuckDB resolves the names, and every split query gains |

A reader decodes the used words of all tables in one pass. An address becomes a 32-bit id and a wide integer a `HUGEINT`. Three fallbacks keep the result exact:

- A row with a value above 103 bits (125 without a sum), or with an address beyond the first million, goes to a second input with the table's own types.
- A row group with an irregular log, or one that fails its checksum, goes to the general decoder.
- Any error of the narrow query, such as an overflow, repeats the task without narrow columns. So the bounds on the bits are only for speed.

## What each step gained

The reader alone, in CPU seconds for 40 million events, extrapolated from 30 warm segments:

| | Selection | With addresses | With data words too | With ids and Arrow |
|---|---|---|---|---|
| First version | 0.50 | 0.92 | 1.21 | 1.74 |
| Topic by its code, not its key; dictionary words prefetched; smaller batches and id table | 0.28 | 0.46 | 0.81 | 1.09 |

One task for each reader in place of 14 for six took the final aggregate from 1.2 to 0.8 s, since every task returns most of the 153,000 pools.

## Results

`benchmarks/aggregates.py`, six cores of a machine with a load of 40 to 80 on 32, taking turns with 311ec84. CPU seconds of all processes; all answers were right.

| Query | 311ec84 | Now |
|---|---|---|
| Top ten pools | 13.8, 9.4, 15.0 | 4.0, 5.4, 5.0 |
| Swaps and pools by day | 5.1, 4.6 | 2.9, 2.6 |
| Top recipients | 10.6, 10.6 | 6.0, 5.8 |
| Hourly volume in tokens | 4.8, 5.6 | 2.8, 2.4 |
| Largest swaps | 5.7, 6.2 | 2.9, 2.8 |
| Latest reserves | 11.5, 9.3 | 5.0, 5.3 |
| Net liquidity | 4.1, 4.3 | 1.8, 1.7 |
| Buys and sells | 5.5, 5.2 | 1.9, 2.0 |
| Whale swaps | 7.4, 9.0 | 3.9, 4.1 |
| Fees by tier | 7.6, 7.0 | 3.9, 3.6 |
| Fees of pairs (`bignum_multiply` in each row) | 23.0, 24.5 | 12.2, 14.6 |
| Loans by reserve | 2.5, 2.4 | 1.1, 0.9 |
| Events by name | 15.5, 14.3 | 12.5, 12.9 |
| Candles of the busiest pool | 1.6, 1.3 | 1.2, 1.1 |
| Latest ten swaps | 0.19, 0.10 | 0.23, 0.11 |

Only the first was profiled and tuned. `events` has no narrow form.

## The target of 2.0 s is missed

A run of 5.7 s had 2.9 in the readers, 2.0 in the fragments and 0.8 in the engine. In a reader, the word kernel with its reads took 38%, the ids 13% and the socket 15%. Linux had 23% of all
samples, mostly copying and clearing pages. Alone and warm, the same reader code takes 1.1 s and the fragments' aggregate 0.6 s (42 ns for each of 14.4 million rows), so the loaded machine about doubles them.
Even so the parts add up to about 3 s (an estimate). To reach 2.0 s the rows must not cross a socket: a buffer in shared memory, or the kernel's sum. A quiet machine was not measured.

## Wrong guesses

- That both conversions to `DOUBLE` agree. DuckDB rounds a `HUGEINT` correctly, and adds up the bytes of a `BIGNUM`: 4% of 20,000 values differed in the last bit. `WHERE a::DOUBLE = (SELECT max(a::DOUBLE) ...)`
  could then miss its row, so the conversion is narrow only within a floating-point sum.
- That the fragment's plan has only what it computes. It keeps the original select list, so `sum(a) / 1e18` forbade narrowing until those items were replaced.
- That dense ids would gain from DuckDB's perfect hash aggregate: 56 ns a row against 49.
- That a `HUGEINT` makes every operation fast: `sum(a * 3 // 1000)` takes 520 ns a row.
