# Compiling the kernels

The first start after an installation answered nothing for 31 to 36 s, on 2 cores as on 8: one process compiled 33 kernels and
about 150 subroutines in a row. Machine code depends on the CPU, so it cannot ship with the package.

A listener on Numba's `compile` and `llvm_lock` events gave these CPU-seconds, one run each on a busy machine:

| | Before | Subroutines stay IR |
|---|---|---|
| Segment decoder | 9.2 | 5.1 |
| Segment encoder | 7.9 | 3.9 |
| Log parser | 6.1 | 4.7 |
| JSON writer | 2.9 | 2.1 |
| All kernels | 37.8 | 26.2 |
| Of that, inside LLVM | 18.9 | 9.4 |

## What each change gains

Seconds to the first status of `chainfill run`, from `benchmarks/start_up.py` on an idle machine, three runs each.

| Change | 2 cores | 8 cores |
|---|---|---|
| Before (6c52695) | 31.0-35.8 | 31.1-35.3 |
| Subroutines stay IR, scaled from the table above | about 23 | about 23 |
| Then warm-up steps in parallel (2303157) | 13.6-15.6 | 10.7-12.1 |

- **Subroutines stay IR.** Numba optimizes every function and generates its machine code, and then does both again in each
  caller, so code that is five calls deep was compiled six times. Now only kernels are. Encoding, decoding and parsing run as fast as
  before, with old and new sharing one core. The price is subclasses of Numba's dispatcher, cache and code library, and
  therefore an upper bound on its version.
- **Parallel steps.** The fork server first loads with compilation forbidden, so a later start forks nothing. After a miss it runs the
  warm-up steps of all its roles in a process pool. A lock per kernel lets steps share a kernel without compiling it twice.
- On 8 cores the limit is the longest step, the decoder. Its step first wrote a segment, and so waited 1 to 2 s for the writer's
  kernels. It now decodes a footer without row groups.

What remains is Numba's own Python: type inference and lowering, with no function above 7% of the profile.

## Not taken

- *Backfill kernels first, the API's meanwhile.* On 8 cores both finish within 2 s of each other. On 2 cores the backfill would
  compete with the compiler and delay the API, which the progress display needs.
- *Answering probes from a temporary server.* It would be a second HTTP server for 10 to 15 s of one start. The log says what happens.
- *The four kernels of SQL and Arrow.* They take 1.3 s, once, at the first such request.

## A stale cache

Numba checks only the file that defines a kernel. After an upgrade that changed a subroutine or a format constant in another file,
the old machine code kept running. The cache entry now has a hash of all modules of the package that the kernel's file imports,
directly or not.

Numba also writes a new index before the data file that it names, and reuses the old file's name. A full disk between the two
writes made the old code valid again. Outdated data files are now deleted first.
