# Proving a block complete

Providers omit logs without an error. The bloom shows about 40% of single omissions, and statistics over nonces and
counts stalled honest providers. `receiptsRoot` commits to every log, so one test replaces them: `verify_block`.
The question was whether it is cheap enough to run on every new block and on a whole backfill. The target was 1.5 µs of CPU a log.

All times are from one core of a shared 32-core EPYC with AVX-512, at a load of about 30.

## The root

Nanoseconds a log, from parsed columns to the root, as the best of 40 runs on Ethereum 26,292,299 / Base 53,207,078.
The other CPUs are Numba targets on the same machine. The `generic` runs varied twofold.

| Messages hashed at once | AVX-512 | AVX2 (`haswell`) | SSE2 (`generic`) |
|---|---|---|---|
| 1 | 973 / 730 | 880 / 697 | 1,056 / 824 |
| **4** | 258 / 199 | 379 / 294 | 1,349 / 997 |
| 8 | 150 / 174 | 438 / 520 | 872 / 2,101 |

Four lanes are the best on AVX2 and need no detection of the CPU. Eight would gain at most 0.1 µs on AVX-512. Base gains less
from lanes because one receipt of 82 KB keeps a single lane busy, so long receipts are hashed first.

RLP is written backwards, which needs no pass to size it. The trie is built level by level from the sorted keys, so that each level
is one batch for the lanes. The receipts' own blooms are used, since the root commits to them too. They are recomputed only
after a failure, for nodes that omit or zero them.

## Parsing

The scanner already read the logs of receipts, and skipped their other fields. It now fills a table, with the same
prediction of members as for logs. It used to scan a growing body again and again, although it can cut no receipt out of it:
it now stops at the first receipt and scans once at the end.

A first version treated a receipt with an odd field as an irregular element. The fuzzer showed that this changed which logs such a
response has. Now only the row is marked, and the table of that reply is built from decoded JSON.

`eth_getLogs` is no slower. For 600 logs, the best of 3,000 parses in four alternating runs took 62-91 µs, against 85-93 µs before.

## Result

`python benchmarks/proving.py DIRECTORY`, medians of seven runs, parsing included:

| Block | Receipts | Logs | µs | ns a log |
|---|---|---|---|---|
| Ethereum 26,050,794 | 226 | 903 | 634 | 703 |
| Ethereum 26,292,299 | 382 | 816 | 734 | 899 |
| Base 53,207,078 | 415 | 1,330 | 908 | 683 |
| Ethereum 4,370,006 | 64 | 113 | 218 | 1,928 |
| Ethereum 4,000,000 | 69 | 61 | 211 | 3,453 |
| Base 2,000,000 | 15 | 49 | 153 | 3,129 |

Over all recorded blocks that is 984 ns on Ethereum and 770 on Base. The three small blocks miss the target: a block costs
65 to 100 µs of interpreter time whatever its size.

## What the root does not cover

It has no transaction hash, block hash or position. The receipts are sorted as the store sorts them before the root is computed,
so the stored order is proven. `logIndex` itself is not checked, since honest clients number differently.
A log whose `logIndex` is -1 keeps its served position for the root, and is stored last in its transaction.

| How a header keeps its transactions | Bytes for 400 | Why not |
|---|---|---|
| The hashes | 12,800 | 64 MB for 5,000 unfinalized blocks |
| One digest | 16 | Polygon, HyperEVM, Hedera and Ethermint list more or fewer transactions than they have receipts, which a digest cannot tell from damage |
| **A 4-byte checksum each** | 1,600 | It adds 24 µs to such a header. Stripping `0x` with `str.replace` had made that 83 |

## Which failures are a `Mismatch`

Only receipts of another block, and receipts that fail a root which they should reproduce. Without a root, a missing receipt or
an unexplained bloom bit is what Ethermint's failed transactions look like, so it is `Unavailable` with `is_partial`: no pass, and no
evidence against the endpoint. If a committed field is not served (`type`, `depositNonce`, the state root before Byzantium), the block
is at best `Consistent`. A provider that strips such a field from all receipts can therefore prove nothing, but refutes nothing either.

## The `receipts` source

It reads windows of blocks concurrently, within 48 MB or 1,600 blocks of read-ahead, and yields them in order.
One task on the simulator (`python benchmarks/receipts_source.py`, one run):

| Rate limit | Latency | Calls a second |
|---|---|---|
| 500 | 50 ms | 497 |
| 2,000 | 50 ms | 1,931 |
| 2,000 | 200 ms | 1,364 |
| None | 0 | 4,602, at 359 µs of CPU a block |

At 200 ms the read-ahead is the limit, since a window takes four round trips on that chain. A worker runs several tasks.

I first sent `eth_getLogs` only for chains known to have logs outside the root. On an unknown chain that loses them silently, so
one range query for each window was added. A scenario then showed a node that serves them only by block hash, in 1 block of 100,
which no sample finds. A chain that is not in the table therefore costs one more call a block: 2.8 instead of at most 2.
