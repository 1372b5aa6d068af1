# A worker grew behind a range that hangs

**Found by** an independent tester (a model): under a range cap, a worker grew by 0.4 KiB for each call while a lower range hung. Its script allows 40 MiB in 160 s, and measured 66 to 81.

**Cause.** A task that waits for the frontier takes no slot, so only the read-ahead limit bounds their number. That limit counted the bytes of logs, and a sparse task has almost none. Each holds about 65 KiB of planner, matcher and coroutines.

**Fix.** A spool with any range counts 2 MiB more. So about 1,024 tasks can wait, or 128 for each worker of a larger cluster, which is four times what a worker fetches at once.

| Attempt | Growth in the script |
|---|---|
| Count 256 bytes for each queued range. It stays, but the limit would come after 8 million calls | 66, 68 and 81 MiB |
| Merge adjacent small ranges in the queue, and cut them at the frontier when they are read. Removed | 83 MiB |
| Count the task | 23 MiB |

The wrong guess, twice, was that the queued ranges took the memory. `tracemalloc` in the worker showed the tasks within a minute.

**Cost.** Behind a hang, the backfill stops sooner. With a cap of 10 blocks, one worker read ahead for 158,000 calls and 2 minutes, and then stayed at 190 MiB. The calls resumed when the hang ended.

**Tests.** `tests/worker/test_spool_memory.py`.
