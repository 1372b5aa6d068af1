# ABI decoding

## Problem

Logs are stored raw, so every read decodes. Exports must pass 500,000 events a second as NDJSON and 2 million as
Arrow. eth-abi decodes the data of a Uniswap V3 swap at 31,000 a second. Five consumers need decoded values: JSON,
Arrow, SQL columns, argument filters and child discovery. With a decoder each, they would disagree on malformed logs.

## Options

| Option | Verdict |
|---|---|
| eth-abi per log | 31,000 a second. Kept as the reference of the fuzz tests. |
| NumPy for static layouts, eth-abi for the rest | Not built. It is two decoders, and one `string` argument would cost a factor of 100. |
| A generated kernel per event | Not built. Seconds of compilation per event, at start-up or at a config change. |
| One table-driven kernel that writes tokens | Chosen. |

An event compiles to a table of steps. One kernel walks it with an explicit stack, checks the bounds of a whole tuple
or array on entry, and writes a token per value. Steps that a consumer does not need only validate. The tokens cost
about 100 ns for a swap's seven values, and every consumer reads them.

## Speed

`benchmarks/decoding.py`, one core, 65,536 swaps, median of 15, in millions of events a second.

| | First version | Final |
|---|---|---|
| NDJSON as `bytes` | 0.38 | 0.94 to 1.17 |
| NDJSON as a `memoryview` | | 2.6 to 2.9 |
| JSON page of 100 | 0.69 (146 µs) | 1.2 to 1.9 (52 to 82 µs) |
| Arrow with `args` | 0.97 | 2.8 to 3.0 |
| Typed columns | 0.80 | 3.0 |

- Writing `args` went from 630 to 320 ns a row by three changes that I measured only together: addresses in place of
  arrays (Numba passes an array as seven words), hex through a 16-byte vector, and leading zeros by a bit count.
- Wrong guess: I rendered in chunks of 2,048 rows to stay in the cache, and joined them. A page fault costs 3.6 µs on
  this machine, and Python's large `bytes` get no huge pages (46 ms per 50 MB, against 4 ms for NumPy). The copies
  cost more than the rendering. One NumPy buffer, returned as a view, removed them.
- A cold compile takes about 7 s, once per machine.

## Malformed logs

- **Dirty padding.** My first plan was to refuse it, as eth-abi does. Mainnet has such transfers, and a refused
  creation event would hide a child. Addresses and `bytesN` are masked, and the event then carries the raw log. An
  integer out of range has no obvious right value, so it is an error.
- **Invalid UTF-8** is replaced, with the raw log added. Otherwise a token's name could hide a pool.
- **Overlapping offsets** are valid to eth-abi, and let a small log expand quadratically. A log may read four times
  its size.
- **Ambiguous overloads.** A published ERC-721 ABI has eight `Transfer` layouts, three of them with three topics.
  Taking the first would swap arguments silently for the other two. The decoder tries all and prefers an exact fit,
  and a tie is an error that says how to resolve it.

The tests compare 1,200 valid and 4,000 corrupted logs of random types with eth-abi, and decode next to unreadable
pages to catch a read outside the data.
