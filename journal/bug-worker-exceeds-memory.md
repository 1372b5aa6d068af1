# A worker exceeded its 512 MiB

**Found by** a backfill of 180,000 children, which reached 513 MiB. With 600 ms of latency and a result cap of 50,000, the peak was up to 645 MiB.

**Cause.** When commits back up, each task waits after it has encoded a response, but its generators kept that response. At the peaks, 32 waiting tasks held 180 to 250 MiB
of logs, on top of the open segments and the uploads.

**Fix.** A task frees the logs before it waits. `benchmarks/backfill.py` now reads the kernel's high-water mark, since its samples could miss a peak, and fails above `--max-worker-mib`.

| Seed, with the command in docs/performance.md | Before: MiB, seconds | After |
|---|---|---|
| 71001 | 645, 144 | 457, 120 |
| 71002 | 588, 115 | 440, 120 |
| 71003 | 572, 124 | 442, 111 |

The runs alternated on three shared cores, and each digest was exact. This is a measurement, not a bound: no single budget covers all of a worker's memory.

**Cost.** None measured.

**Wrong guesses.** The children, gaps in the heap and uncollected cycles. At the peaks under 60 MiB of the heap were free, and a full collection freed nothing, so a lower trim threshold would not have helped.

**Test.** `test_task_holds_no_response_while_it_waits_for_commits`.
