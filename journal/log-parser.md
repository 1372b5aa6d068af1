# The log parser

Parsing is the first step that touches every byte of every response, and with a library it costs more than
all other steps of a backfill together.

Figures are CPU ns per log from `benchmarks/kernels.py`: responses of 10,000 logs of 679 bytes, a fresh seed
per run, AMD EPYC (family 26) virtual machine, Python 3.11, Numba 0.68. The machine was busy, and the same
code ran up to twice as slowly from one minute to the next, so ranges are the medians of separate runs.

## A Numba scanner against libraries

| Option | ns per log |
|---|---|
| `json.loads`, no columns yet | 5,800-6,400 |
| msgspec structs, no columns yet | 2,900-3,000 |
| msgspec, then `bytes.fromhex` and `int` into columns | 6,700-7,200 |
| **Numba scanner into columns, fully validated** | **120-190** (one run: 225) |
| The same compiled for baseline x86-64, SSE2 only (one run) | 131 |
| `memchr` over the same bodies: the roofline | 28-63 |

The scanner alone takes 87 ns at best; copying its output takes 20-35 more. The target of 150 ns was met in
about half of the runs. A profile of the scanner is flat except for the key comparison (about 20%).

There is one parser, with no fallback. Each value reader tries a vector decode and continues character by
character where that fails (an escape, an odd length, the end of the body). msgspec decodes what is left when
the arrays of logs are cut out. The vector code is generic LLVM IR: it also lowers to NEON for AArch64, which
was checked by generating the assembly, not by running it.

## What each technique gains

Scanner only, one process per variant, alternating on one core, 40 samples in each of three runs.

| Variant | Best sample | Medians | Worst sample | Kept |
|---|---|---|---|---|
| Keys read character by character | 379 | 720-886 | 1,091 | no |
| Key prediction: one 32-byte comparison with the previous log's text (base for the rows below) | 91 | 174-224 | 381 | yes |
| The prediction covers the value's first byte, which saves the whitespace and null tests | 86 | 163-220 | 353 | yes |
| Prefetch 2 KB ahead | 94 | 166-178 | 232 | yes |
| Character-wise functions marked `cold` | 91 | 167-199 | 363 | yes |
| Reuse `blockNumber` and `blockTimestamp` when their text repeats | 99 | 174-217 | 360 | no |

Reuse was a wrong guess: a vector decode costs about as much as the comparison that would avoid it. It was
therefore not tried for hashes.

The first comparison loaded all variants into one process, and was wrong: whichever was loaded first won, by
up to 30%. The cause was not found. Loading the matcher's kernels before the scanner has no such effect.

## Output buffers and the allocator

The row count is unknown before the scan.

| Option | Result dropped at once | 20 results retained | Resident growth with 20 retained |
|---|---|---|---|
| Per-thread buffers of the upper bound, then an exact copy (ff515e6) | 186-197 | 210-223 | 70 MB |
| New upper-bound arrays, shrunk in place with `resize` | 158-172 | 213-247 | 203-212 MB |

Writing in place is 14% faster only while nothing is retained. Workers do retain batches, and the gaps that
shrinking leaves in the heap then triple the memory. Since the parser works
[chunk by chunk](receiving-responses.md), the upper bound is needed for one chunk only, so it now writes in place
and shrinks by about a quarter.

Either way needs an allocator that keeps freed memory:

| glibc malloc | Parse | Page faults per 1,000 logs |
|---|---|---|
| Default thresholds | 396-532 | 75 |
| mmap threshold 32 MiB, trim threshold 128 MiB | 126-192 | 0 |

The default thresholds adapt to the sizes freed so far, so the faults come and go: some runs had none in the
parser and 118 per 1,000 logs once `select` followed. `RpcTransport` sets both thresholds.

## Compile time

The first version compiled for 37 s. Numba optimizes each function again inside every caller, so the log loop
was optimized at four levels of nesting; it also compiled most helpers two or three times, once per set of
caller flags and constant arguments. These changes were made together and gave 6-8 s:

- The log loop is inserted into the one kernel before compilation (`kernel_part`).
- Functions off the hot path are never inlined (`prevent_inlining`).
- Each helper is compiled once (`subroutine`).
- Helpers take an (address, size) pair in place of an array, which is seven arguments.

Undoing one at a time later, in three runs each against 8.0-8.4 s: 7.9-8.6 s without the first, 8.2-8.7 without the second,
8.4-10.3 without the third, and 9.5-10.2 without all three. So most of the gain must be the fourth, which was not undone, or
the shape of the code as a whole.

Loading the cached kernel takes 0.25 s as the first kernel of a process, which includes Numba's own setup.

## Validation

The tests compare the parser with `json` on generated and mutated responses, also with Numba's bounds checks.
A longer run of 648,000 responses with fresh seeds found no difference. The deliberate differences:

- A repeated log key, `logs` or `result` is refused, where `json` takes the last value.
- Strings under ignored keys are not checked for UTF-8.
- Outside logs, msgspec's rules apply: it refuses lone surrogates and numbers that overflow a float.
- Limits: 64 levels of nesting, 10,000 replies, and 2 million values outside logs.
