# API processes that started at once kept etcd down

**Found** [on a real cluster](where-the-time-goes.md#what-broke-and-what-stands-in-the-way): 188 API processes started beside 50 chains, and etcd answered nothing for the 220 s that they ran.

## In the small

`benchmarks/etcd_overload.py` gives three members a fraction of one core, writes 112 entries of 3 KB a second to 50 logs, and starts followers of all logs. With 24 followers and 0.5 cores, a4eafeac recovered within 25 s.
With 48 and 0.3 cores it did not. The machine was shared, and each row is one run.

| 48 followers | Commits a second | Slowest commit | Fresh replicas at the end |
|---|---|---|---|
| `--niceness 15`, a4eafeac, 90 s | None from the 10th second on | 40 s | 0% |
| The same with the fix, 120 s | 87 to 112 | 1.0 s | 57%, and rising |
| `--niceness 17 --entry-count 10`, a4eafeac, 70 s | None from the 25th second on | | 0% |
| The same with the fix | 62 to 106 | 2.8 s | 40% |

In both cases etcd has less CPU time than these followers need, so not all can be fresh. What has changed is that the writers and some followers go on. On the real cluster, [etcd now holds](full-size-after-the-fixes.md#1-etcd-holds).

## Cause

Nothing bounded a process's calls, and each slowdown raised their number:

- A process read all 50 logs at once, and hedged each slow read on the other two members. Abandoned calls ran on.
- A timeout discarded the pages read so far, and the retry came 0.2 s later. After a failure the replicas stopped sharing their calls.
- Batches were sent every 50 ms, whether or not the previous one had returned.
- Each change of the preferred member, which hedges cause, restarted 50 watches with a read each.
- A status request during the first read of a log read that whole log again.

## Fix

- Reads that can't share a batch, and those of new watches, pass a window for each process (`metastore/read_pacer.py`). It halves when a read is 0.25 s late, and below 1 it becomes a pause.
  Late means against twice the fastest read, so a distant etcd still gets 16 at once.
- One batch is in flight at a time, and a late one is followed by a pause of up to 0.25 s.
- After a failure, the replicas read only their last sequence numbers, in one batch, until that succeeds.
- Callers wait for a running first read of a log.

Heartbeats and commits are not paced.

| Other option | Result |
|---|---|
| Drop the watches and poll while reads are late | Built, and removed: 39% against 40% fresh in the second case, and 69% against 57% in the first |
| Reads without a quorum | Not built. The age of a head report is proved by linearizable reads |
| Follow only the chains that are asked for | Not built. The 188 processes were all being asked, and a first request would wait for a whole log |

**Cost.** While etcd is slow, a process with several chains reads its logs up to 0.25 s and one round trip later. With a healthy etcd no cost showed. These are three alternating runs each of
`benchmarks/many_chains.py` with 12 chains on a shared machine, without and with this fix and [the new heartbeats](rate-across-leaders.md):

| | Without | With |
|---|---|---|
| Live after | 22.7, 9.7 and 10.4 s | 22.3, 9.1 and 9.6 s |
| A block's delay, p99 | 0.78, 0.79 and 0.73 s | 0.75, 0.74 and 0.74 s |
| Cores | 2.06, 1.97 and 2.31 | 2.09, 2.25 and 2.26 |
| Longest gap of `latest` after a node is killed | 0.3, 0 and 0 s | 0 s in each |

**Tests.** `tests/coordinator/test_log_followers.py`.
