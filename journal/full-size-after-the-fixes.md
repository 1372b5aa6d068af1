# The full size after the bug fixes

## The questions

One machine cannot answer these. Each needs the 300 workers or the 188 API processes of [the earlier runs](where-the-time-goes.md#with-the-recheck), so the cluster again has 50 machines of 8 cores.

1. 188 API processes beside 50 chains once took etcd down, and [the fix](bug-followers-overload-etcd.md) was shown only with 48 followers of a throttled etcd. Does etcd hold now? Do lookups on that store time out, where they should be refused?
2. The machine that **leads** the backfill of 2 billion events loses its power at the peak. Is the result exact, compared whole, and what does the loss cost?
3. Is that backfill still exact, and as fast as before (81 to 105 s)?

## The runs

One cluster, 199 core-hours, and a fresh seed for each run. "Exact" means that the digests of all blocks up to 39,999,900 matched the simulator's.
The host took 35 to 42% of one worker machine whenever it was looked at. That machine needed 6,300 to 8,500 ns a log, against a median of 2,100.

| Run | Commit | Wall time | Limit | First commit | Last read of half of the machines | Exact |
|---|---|---|---|---|---|---|
| Beside 49 chains | f92dcc66 | 101 s | 56 s | 9.2 s | 79.5 s | 2,015,746,886 events |
| Alone, and the leader loses its power at 39 s | f92dcc66 | 117 s | 61 s | 8.8 s | 78.5 s | 2,019,912,542 events |
| Alone | 4b811434 | 109 s | 56 s | 9.2 s | 70.5 s | 2,022,986,531 events |
| Alone, with the slow machine's 7 workers moved to others | 4b811434 | 77 s | 54 s | 9.7 s | 71.0 s | Only the final lookup |

## 1. etcd holds

The 188 API processes started at once, 17 s after the backfill beside 49 chains, and ran for 350 s. They exported all events and then served lookups.

| | Before | Now |
|---|---|---|
| etcd | Timed out until the run was stopped | No Raft election and no failed proposal. Its leader used 3 cores, and the others 2 each |
| The memory of a member | 1.7 GiB | 1.05 GiB on the leader, nearly level for the last 200 s; 0.6 and 0.8 on the others |
| Reads of `latest` refused by the three first API servers | All | 9 of 18,501, of 50 chains in turn |
| A new API node is ready | | After 30 to 43 s |

The slow machine was the exception. Its four API processes used 0.3 to 0.6 cores each, and still refused with "The metadata store cannot be reached" after 240 s. After 350 s they answered.
They probably took their own delays for etcd's, and [paced their reads](bug-followers-overload-etcd.md). That was not traced. Other machines verified its share of the blocks.

Lookups went to 10 of these machines, which also held segments, from 10 others, for 25 s at each rate. A range gives the ten clients. All 600 sampled answers were right.

| Lookups a second | Refused with 503 | Timed out | p50 | p99 | Slowest |
|---|---|---|---|---|---|
| 5,000, as the first lookups | 0.2% | None | 13-15 ms | 536-600 ms | 2.2 s |
| 10,000 | 2.0% | None | 20-23 ms | 527-548 ms | 4.2 s |
| 40,000, three times the 13,400 that were answered | 66% | None of 998,000 | 19-25 ms | 851-863 ms | 3.4 s |

The latencies include the refusals. So at 2 billion events, overload now gets a refusal. The 5.7% of timeouts were of 240 holders, and this cluster had 47, so that size remains unmeasured. Views were not loaded.

## 2. The leader loses its power

The machine led both the chain and etcd. It was cut off first, so that no peer got a reset, and it stayed away until the verification had ended. 62% of the events were saved.

- Another coordinator led after 3 s. The saved events stood still for 5 to 6 s, and the fetch was back at 51 million logs a second, from 68, within 9 s.
- All 300 workers joined the new leader, and no log shows a task lost as silent. Neither the watermark nor the event count fell on the other two API servers.
- The run ended 7 s later than the one without a fault, and half of the machines 8 s later. It used 8% more CPU time.
- The machine then started on its disk. It answered `latest` after 7 s, and voted after 10 s.

## 3. Exact, and as fast unless one machine is slow

The CPU time is unchanged: a limit of 54 to 56 s, against 53 to 55. The first commit came after 9 to 10 s, against 6 to 7 on other machines. That was not traced.

**One slow machine added 32 s.** After 73 s, 99.3% of the work was done, and that machine read on until 108 s. An idle worker takes over part of a slow fetch, but the recheck's tasks stay with their worker, which can have 8.
Without workers on that machine the tail was 6 s. This may also be the untraced tail of 10 s in an earlier run. The recheck's scheduler was not changed, since a slow machine costs only time. It is a known issue.

The wrong guess was that the loss of the leader had caused the second run's tail. The third run had the same one.
