# The segment format

## Problem

Encoding was expected to be the largest share of the backfill's CPU time, and Garage costs CPU per byte, so
the targets were 0.4 µs and 60 bytes per log, indexes included. Lookups pull the other way. A page of 100
events of a quiet pool or wallet lies in up to 100 row groups, and 5,000 lookups a second on 16 cores leave
about 3 ms for one. That is 30 µs per row group, where reading one through pyarrow takes about 1 ms.

All numbers: `benchmarks/segment_format.py --seed 1`, 262,144 logs of the `full` profile, CPU time on one core.
The machine was shared and heavily loaded; repeated timings differ by up to 40%. Sizes are exact.

## Options

| Format | Bytes/log | Encode, ns | Decode, ns | One row of a group, µs |
|---|---|---|---|---|
| pyarrow + zstd 1, 2,048 rows, block order | 69.4 | 810-1,115 | 380-550 | 790-1,130 |
| the same, 16,384 rows | 63.5 | 630-830 | 270-360 | 4,400-5,900 |
| 2,048 rows, address order | 91.8 | 1,040-1,470 | 660-670 | 1,340-1,370 |
| 16,384 rows, address order | 80.8 | 1,140-1,300 | 360-420 | 5,900-6,800 |
| 16,384 rows, a column per data word | 62.6 | 930-1,050 | 340-360 | 5,600-5,900 |
| the same, grouped by event | 80.7 | 800-930 | 220 | 3,600 |
| Own pages, dictionaries per row group (commit 19e1236) | 74.4 | 275 | 120 | 106 |
| **Own pages, one dictionary per segment** (commit 9a9eb19 and later) | **59.5** | **200-255** | **80-110** | **90-105** |

The pyarrow rows have no index, which would add 4.4 bytes; `--alternatives` runs them. The last column of the
two own formats searches 128 transaction hashes at once, which is the slow case of their row selection.

- **Address order** loses because it separates the logs of a transaction, so each repeats its 32-byte hash. It
  also does not help the hard lookups: a quiet pool has at most one event per segment in any order, and wallets
  are not sorted either way.
- **A column per word** stands in for decoded columns: it has their layout without needing the ABI. It saves 0.9
  bytes. Grouping by event, which typed tables need, separates transactions again and costs 17. Raw words also
  keep segments valid when an ABI changes and hold logs that do not decode. Typed narrow columns were not built.
- **Any general compression** makes a lookup decompress the whole row group. The bytes are mostly hashes,
  addresses and random amounts, so zstd gains little over dropping the padding.

So the pages are written by Numba kernels in Parquet's own uncompressed encodings, which allow random access.
The tests rebuild every log from what pyarrow and DuckDB read.

## Wrong guess: dictionaries per row group

I estimated 55-59 bytes for self-contained row groups and measured 74.4. Addresses and topics took 26.2:

| Rows that share a dictionary | Distinct contracts per row | Distinct addresses in topics per row |
|---|---|---|
| 2,048 | 0.43 | 0.43 |
| 16,384 | 0.30 | 0.31 |
| 262,144 | 0.10 | 0.20 |

With Zipf keys, a larger row group gains little; only the whole segment does. The shared dictionary is divided
into 256 pages by hash, so a lookup reads a 7 KB page per value and needs no further structure to find its key.

| Change | Bytes/log |
|---|---|
| Addresses and topics through the shared dictionary, less the dictionary itself | -12.5 |
| Addresses in data through it, and a word's top 3 bits in its header (measured together) | -2.5 |

It costs a second read per row group. On S3 a cold segment needs its whole dictionary (1.7 MB), and a Parquet
reader sees references in place of addresses. Encoding rose from 275 to 318 ns.
Copying 32 bytes per word regardless of its size then gave 306 to 198 and 264 to 255 ns in alternating runs,
and decoding went from 150 to 78 and 128 to 109: a gain, but the load hides its size.

## Row group size

| Rows | Bytes/log | Uniform pool, CPU ms | Wallet, CPU ms | Full scan, million rows/s |
|---|---|---|---|---|
| 1,024 | 61.1 | 3.5 | 6.4 | 6.7 |
| **2,048** | 59.5 | 4.7 | 4.8 | 8.8 |
| 4,096 | 58.6 | 5.8 | 6.6 | 9.6 |

One run each, on 30 million events. The curve is flat, because Python's share per row group does not shrink.

## Segment size

| Rows | 4,096 | 16,384 | 65,536 | 262,144 | 458,752 | 1,048,576 |
|---|---|---|---|---|---|---|
| Bytes/log | 71.2 | 66.4 | 62.9 | 59.6 | 58.5 | 58.5 |

The gain ends where a dictionary is full.

## Chunks, and an index sorted by key

Both came with commit 7b0e06c; journal/api-serving.md and journal/indexes.md have the reasons.

| Change | Bytes/log | Writer's CPU, old and new sharing one core |
|---|---|---|
| 32 chunk checksums and a core checksum per row group | +0.15 | +3% for both (266 to 274 and 293 to 296 ns) |
| One sort per segment in place of one per row group | -0.9 | |
| A row group's Parquet metadata from a kernel | 0 | -6% against the start (292 to 275, 286 to 271 and 348 to 322 ns) |

I estimated 3.1 bytes for the index and measured 3.5. Coding the row groups of a frequent key as gaps would save about 0.2.

## Real logs

The recorded mainnet responses have only a few hundred logs each, so 4 KB of page tables and a dictionary without
repeats dominate. They show that the format has no pathological case, and not the size of a real segment.

| Response | Logs | Segment | of which index and metadata | zstd, no index |
|---|---|---|---|---|
| All logs of two blocks | 641 | 73.8 | 12.7 | 65.7 |
| Transfers | 431 | 75.9 | 16.6 | 61.2 |
| All logs of one block | 291 | 101.9 | 20.6 | 73.9 |
| All logs of eleven early blocks | 259 | 111.2 | 23.2 | 77.5 |
| Deposit contract, dynamic bytes | 184 | 296.8 | 33.7 | 205.0 |

zstd wins where data repeats within a log, as the offsets and lengths of dynamic values do.

## Not taken

- Unsigned S3 payloads saved 0.9 CPU-seconds per GB in the client and 0.6 in one Garage node, about 90 ns per event.
  The signature is the only check of an upload before its record is committed, so it stays.
- What is left is small: bitmaps that repeat (0.4 bytes) and the
  header of each dictionary entry (0.3).
