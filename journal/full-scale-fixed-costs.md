# Fixed costs at full scale

With direct replication the steady rate on 47 machines rose from 36 to about 70 million events a second. The first full run still took
103 s, against 77 to 80 with Garage. Each row is one run, on another set of 50 machines.

| Version | First commit | All saved | Indexed lookup |
|---|---|---|---|
| Direct replication | 12.1 s | 58 s | 103 s |
| A joining node leaves an unchanged config alone; holders probe unmerged indexes, 16 at a time; 376 index downloads in flight | 7.8 s | 50 s | 64 s |
| 128 probes at a time; 32 downloads in flight | 8.6 s | 51 s | 58 s |

- **Joining.** Every node encrypted the config again, so each write failed the transactions of all others. The 50 nodes joined at intervals
  of 0.1 s. This change accounts for the first column.
- **The index.** An API server merged 70 segments a second while 200 arrived, and a lookup needed all 7 GB of indexes. Its link would take
  28 s for them. A holder answers a probe with a byte per row group, so the lookup no longer depends on the merge.
- **Wrong guess:** that the merge should keep up as well. With 376 downloads it merged 140 segments a second, but the event loop took 2 s
  for a status request and the lookup 15 s. Probe concurrency and download concurrency were not measured apart.

What remained: 12 s from the first commit to the steady rate, while a leader at 0.7 to 0.9 of a core hands out the first tasks and their
children; a tail of 3 s; and 7 s for the lookup. One probe request per holder, in place of one per segment, was not tried.
While 47 API servers read everything for the digest, a storage process peaked at 3.7 GB.

## The roofline

Measured on 50 machines of 8 virtual cores, all at once. The chain is 2.02 billion events of 56 bytes.

| Resource | Per machine | Needed of each of 47 | Time |
|---|---|---|---|
| Link, each machine sending to two others and receiving from two | 140 MB/s each way in the median, 68 to 217; it takes 1.9 cores. A backfill has reached a mean of 230 | 4.8 GB, for two remote copies | 21 s at 230 MB/s |
| Disk, `dd` with O_DIRECT | 1.5 GB/s in the median, 0.86 at least | 7.2 GB | 5 s |
| Cores | 8 | 200 core-seconds: workers 90, simulator 53, tunnels and kernel 35, storage 22 | 25 s |

So the steady part cannot take less than 25 s, and 44% of that is the test bed's own work. It took 31.

## The ramp-up and the tail

Wrong guess: that the leader was too busy handing out tasks and children. Those were 5% of its profile. A trace of the scheduler, four times
a second, showed the following. Sizes are from single runs, and the changes went in together, in the groups of the table after this one.

| Symptom | Cause | Change |
|---|---|---|
| 12 s from the first commit to the steady rate | The rate's slow start counted as a rate limit. Tasks were 12 times too long and were added two at a time, so workers got theirs by halving | A large backfill ignores the slow start |
| The frontier took 6 s to reach the head | Discovery doubled its tasks only as they finished | 16 tasks after the first answer |
| 1.7 s from the coordinators' start to an election, and the audit took 2.8 s for 1.0 | 300 workers made TLS handshakes with etcd, and then with the leader, at 8 ms each | A staggered start; no session tickets, which were 18% of a handshake |
| Commits took 0.9 s during the ramp-up | The check of the endpoint's network waited for idle rate | It does not wait in a large backfill: 0.15 to 0.35 s |
| 67 tasks for 300 workers, 5 s before the end | A task with 30 filters declined a split below 180 calls | Forced splits for workers without a task |
| 31% of the segments had no local copy | One pending object more made a writer choose a remote copyset | Three more: 9 to 19% |
| etcd took 2 s longer in two of five starts | A founding member asks each peer for its member list, and one that is starting too accepts the connection and does not answer | They start one after another: none in eight |
| A failover cost 7 s | The new leader spent 3 s on handshakes, and 65 workers missed the adoption of their tasks | Workers keep a connection to each standby |
| A round of repair took 4.2 s | It waited 3 s for the dead node's file list | A node that is given up gets 0.25 s while copies are being made |

| Version | First commit | 1% saved | 99% saved | Indexed lookup |
|---|---|---|---|---|
| 022098a: the first two rows, and lookups on the holders | 12.9 s | 15.2 s | 48.9 s | 53.3 s |
| b221d34: the next four | 7.8 s | 13.7 s | 46.7 s | 50.5 s |
| 5032bad: all, a task for each worker at once, and a cheaper fetch path. Other machines, three runs | 6.3 to 8.3 s | 12.3 to 16.0 s | 42.8 to 44.4 s | 45.4 to 47.7 s |

A round of repair now takes 1.5 to 3 s, and the 380 objects of one machine took 11 rounds.

**Failed: one etcd connection for each worker instead of two** (b221d34, removed by 95e0e84). When etcd's leader was lost with ours, only 80 of 287
workers had joined the new leader after 3 s, and 140 joined together at 7 s, which is etcd's timeout for a dropped read. The list of storage nodes
is read every 3 s by a busy event loop. Its latencies probably made the client assume overload, under which it does not look for dropped reads.
With two connections 268 had joined after 3 s. In that one run the first uploads took 0.4 to 1.2 s instead of 0.15 to 0.3 s, so
the second connection may cost the start up to a second. No run without faults has measured that.

What remains: 4 s until a leader is elected, 2 of them imports; 4 s for the audit and discovery, beside the workers' handshakes; 2 s of slow start;
and 1.5 idle cores on each machine. The leader takes 0.9 of a core at 8,500 calls a second, so it would limit a faster cluster.

Handshakes in threads would remove their cause, since OpenSSL releases the GIL. uvloop cannot take over an established TLS connection, so that
would need a transport of our own. It was not tried.

### The cost under a rate limit

Tasks that start before a limit shows are short. With 150 workers, 400,000 blocks and 160 calls a second, four seeds took 1.39, 1.44, 1.48 and
1.33 times the floor with early tasks, and 1.37, 1.37, 1.37 and 1.35 without, although tasks that had not started were cancelled. So each early
task now needs 50,000 blocks, or 200 estimated calls beyond the first 10,000. The third seed then took 1.29 times the floor's calls,
against 1.41 with early tasks and 1.28 without.

## Power loss

All 50 machines lost power 25 s into a backfill. They restarted without workers or a provider, with 445 million saved events, the same
watermark, and no under-replicated segment. Only the 2.5 million events below the watermark could be read for a digest, which was exact.
