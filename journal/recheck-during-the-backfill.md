# The recheck follows each fetch task

**Problem.** Without a rate limit, half of the cores were idle during the recheck. It read only the gap-free prefix, which stays at a few percent until the fetch ends, with one task on each worker.
After the last record it waited up to 2 s, since it took the end of the prefix for the end of the chain. And each lease visited all other leases and every range of the marks.

## Changes

- **It reads saved blocks above a gap,** once their children are known. A range that a fetch is still extending waits until it fills a task, since each task wastes a partial response for each filter.
  The end of the prefix gets a short task every 2 s, or 15 s under a rate limit, so that the watermark moves.
- **Three tasks on each worker.** Without a rate limit, a task has at most one worker's share of the unread blocks, and at least one record.
- **A scan serves many leases.** It lasts 20 ms for each 100 ranges, so scans take a fixed share of the leader's time, and with under 100 each lease has a new one. An old scan can only delay or repeat work.
  A removed record ends it at once, since a task without its record would take every log for a missing one.
- **Reports come every 3 s** from 200 tasks on, or under a rate limit, where each costs a call to every endpoint. Promotions go on while their log entries are full, instead of 64 ranges a second.

**What reading ahead must not change.** An endpoint that is silent for 20 s is not awaited. A stalled fetch would let that time pass while nothing waits, and the blocks above the gap would get their level without it.
So silence counts only while the watermark waits for the recheck, and no endpoint is passed over above the prefix.

**What failed.** A scan that preceded the retry of deferred blocks leased the higher ones first, and the deferred ones as a short task of their own. An endpoint that lacked the log which anchored its queries passed that short task,
and so stayed awaited at 273 blocks in 15 s. The scan now follows the retry.

## Figures

`benchmarks/recheck_planning.py --seed 5` runs the planner and the fold in virtual time, with SIMULATED workers. One run each, on a loaded machine.

| Workers, records | | From the last record to the watermark | Tasks | CPU for each lease, scans included | All CPU |
|---|---|---|---|---|---|
| 300, 10,000 | Before | 6.6 s | 1,803 | 2.9 ms | 6.1 s |
| | After | 0.4 s | 2,713 | 0.9 ms | 3.7 s |
| 30, 1,000 | Before | 5.8 s | 288 | 1.7 ms | 0.7 s |
| | After | 0.4 s | 283 | 2.0 ms | 0.8 s |

The simulated rechecks do not slow the fetch, so the third column is the gain where cores are free.

With real processes, `backfill.py --mode run --profile full --scale 0.005 --workers 2 --cores 6-7 --simulator-cores 8-9`, alternating between the commits before and after this change, on shared cores. All digests were exact.

| Seed | Before | After |
|---|---|---|
| 41 | 22.1 s | 18.0 s |
| 42 | 21.0 s | 17.1 s |
| 43 | 23.8 s | 18.3 s |
