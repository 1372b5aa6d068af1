# Where the time goes at full size

## The questions

On one machine, all three copies share a disk that stalls after 8 GB, and 16 workers load no leader. So [those runs](backfill-roofline.md) cannot answer these:

1. At the brief's size of 2 billion events and 300 workers, how far is today's backfill from the hardware's limit, and is the rest computing, waiting or a tail?
   Admission, the range proof and a leader for each chain have never run on separate machines.
2. Does the rate for each core hold at 20 billion events, when the store is larger than memory?
3. What does the loss of a zone cost, in mid-backfill?

300 workers need about 400 cores beside their simulators, so the first question takes 50 machines of 8 cores, as in [the earlier runs](full-scale-fixed-costs.md).

## Method

`benchmarks/machine_recorder.py` samples each machine's counters twice a second, and `machine_report.py` joins them. What a worker waits for is its own account, in
`chainfill_worker_seconds_total`. The clock runs from the start of all nodes to the first indexed lookup at the head. Each worker machine has its own simulator. Traffic goes through
tunnels that use the machines' cores, the machines differ in speed by up to a factor of 2, and their hosts took 13% of all core time.

**The limit** is the CPU time that the run used on the worker machines, simulators and tunnels included, spread evenly over their cores. It assumes that no work can be removed. The links
(5.9 GB a machine at the 230 MB/s of earlier runs: 26 s) and the disks (7.7 GB at 1.5 GB/s: 5 s) allow about as much or less.

## The first table: 2.02 billion events, 300 workers, at 96f741ab

| | Half of the machines | 90% | Last |
|---|---|---|---|
| **Wall time: 71 s. Limit: 27 s** (10,140 core-seconds on 376 cores). That is 2.6 times | | | |
| Workers connected | 16.0 s | 17.0 s | 17.0 s |
| First 1% of the machine's logs fetched | 16.5 s | 17.5 s | 17.5 s |
| All its logs fetched | 65.5 s | 65.5 s | 67.0 s |
| All its copies written | 65.5 s | 69.4 s | 71.0 s |
| A lookup right afterwards, typical and slowest 1%: a pool's latest events | 109 ms | | 386 ms |
| The same: a transaction hash, before the index was merged | 544 ms | | 1,295 ms |

| Until 90% had fetched | Share |
|---|---|
| Cores computing | 41%: workers 19, simulators 10, tunnels and kernel 8, storage 4 |
| Cores taken by the host; waiting for the disk; idle | 14%; 0.5%; 44% |
| Sending; disk | 91 MB/s a machine, 40% of a link; busy 7% of the time |
| The workers' event loops | Computing 30%, no task 23%, receiving at the memory limit 20%, **waiting for a permit 14%**, the provider 6%, the store 5%, children 1.5% |
| The leader | **0.96 of its one core**, from the 18th second to the end |

The last five machines were slower ones, at 2,300 to 3,400 ns a log against a median of 2,100, and had taken 20 to 40% less work for it. They ended within 1.5 s of the median, so there is no tail to spread.
The last 4 s are commits and uploads. The lookups are of another run, with 40 keys each; it took about 69 s from a start that was not synchronized. 311ec84 took 68 s on the same machines, and 45 to 48 s on faster ones.

**So the machines mostly waited**: 17 s for the start, of which 9 s pass before etcd has a quorum and a leader, and then for a leader that has no time left.

A zone of 17 machines, without the leader, was cut off for good at 37 s of another run. No half second passed without a commit, none of 500 reads failed or took over 0.46 s, and the run took 75 s.
A fifth of its events were compared with the simulator's digests, and were exact.

## The leader's time

Its profile had the reports of calls at 30% of the resolved samples, granting permits at 13%, and the rest in frames, TLS and decoding. The wrong guess, in [the earlier work](coordinator-scale.md), was that prefetched permits had
made round trips rare. Its simulated workers are never refused. A real one exceeds the result cap in one call of eleven, dropped all its permits each time, and returned each in a message of its own.

Messages for each call, with five real workers at the intervals of 300, one run each:

| | Before | After | Change |
|---|---|---|---|
| Requests for a permit | 0.34 | 0.14 | A refusal at the known cap, or a cancelled hedge, keeps the permits. One call asks for more before they run out |
| Returns of unused permits | 0.53 | 0.02 | The same, and the oldest permit is used first |
| Reports of successful range queries | 0.84 | 0.37 | Those of one prefetch share an id, and are joined while they wait for their frame |
| Frames | 0.43 | 0.23 | |

The changes were not measured apart. A joined report keeps every served range and the highest log count. Anything unusual, such as an empty response, still has its own.

## Sizing the run of 20 billion events

The machines have 31 GB of free disk each. At 60 to 75 bytes an event, three copies and the index are 3.8 to 4.7 TB, and they must still fit after a zone is lost. So the smallest cluster has
about 240 storage machines. Each needs 3 cores for its 12 GiB: the simulator, the shared children and three workers.

A rehearsal on one machine, with a thousandth of the chain and the 49 other chains, cannot show the bytes and the memory that 30 million children cost, or their discovery by many workers.
So a tenth of the machines first run a tenth of the events, with all blocks and all children.

It took 260 s, with 74 bytes an event and replica. The index processes used 14.5% of all core time, mostly in merges, and every storage node followed the commit log of every chain, at 0.4 MB/s from etcd each.
Before the large run, merges were put off until after a backfill, and small chains were no longer followed.

## The second table: 20.2 billion events, 720 workers, at b28af8ce

| | Half of the machines | 90% | Last |
|---|---|---|---|
| **Wall time: 271 s. Limit: 189 s** (136,150 core-seconds on 720 cores). That is 1.43 times | | | |
| Workers connected | 32 s | 32 s | 32 s |
| First 1% of the machine's logs fetched | 54 s | 56 s | 64 s |
| All its logs fetched | 262 s | 264 s | 268 s |
| All its copies written | 264 s | 264 s | 271 s |
| A mixed lookup at 5,000 a second, warm: typical and slowest 1% | 26 ms | | 329 ms |

| Until 90% had fetched | Share |
|---|---|
| Cores computing | 71%: workers 26, tunnels and kernel 19, lookup processes 9.5, simulators 9, storage 5, index 3 |
| Cores taken by the host; waiting for the disk; idle | 7%; 0.1%; 22%, mostly in the first 50 s |
| Sending; disk | 53 MB/s a machine; busy 3% of the time |
| The workers' event loops | Computing 63%, no task 15%, the provider 10%, children 6%, **a permit 4%**, the store 2% |
| The leader | 0.84 to 0.98 of its core, at 132 million logs a second. At 2 billion it was as busy at 50 million |

The links (19 GB a machine: 83 s at 230 MB/s) and the disks (18 GB: 12 s) are far from their limits. The last five machines were slower ones, at 2,000 to 3,500 ns a log against 1,800, with 20 to 65% less work.
The tail is 7 s. Samples were 2 s apart. The two tables are of different machines, so the leader's gain is not isolated.

**The rate for each core holds:** 134,000 events a second, against 115,000 at 2 billion and 120,000 in the rehearsal. **Now the machines are busy**, at 85% in the steady part. The store was verified whole, and was exact.

## What the runs showed

| Bottleneck or bug | Evidence | What was done |
|---|---|---|
| With 50 chains the config has 311 KB. Each worker read it for every new leader of any chain, and each supervisor every second | etcd sent 120 MB/s, missed heartbeats, and so caused further elections: 19 in 150 s, and no head for over 30 s | A large value is read again only when its revision has changed |
| Each chain's leader asked all 240 storage nodes, and each timeout cost a new TLS handshake | 22% of the leader in handshakes; 10 million events a second | [Paced rounds](storage-sweeps.md), and timeouts keep the connection |
| **Still open:** each leader visits every worker for each of its chains, and etcd is overloaded while 720 workers connect | After both fixes: 23 million events a second, 16 elections, and `latest` of the other chains refused for 40 s on end. `IdleQueue.rebuild` and the search for idle workers lead the profile | Nothing. It is a known issue. Chains at the head should not need a session with every worker |
| The holders decoded a segment's index again for each of the 240 nodes that asked for a slice | Lookup processes took 9.5% of all core time | They keep it decoded. 2.4% in the first 108 s of a later run, whose first 50 s were the start |
| **An API process kept all exported data** | Killed at 3 GB after 10 million events, on most machines. Three local nodes had not shown it | A closed TLS connection formed a reference cycle with its frame, and a large manifest makes full collections rare. The cycle is broken: 0.6 to 1.1 GB after 21 million events |
| A hedge that started after its task's last block raised `ValueError` | Twice in the run; the worker restarted the chain's tasks | Fixed |
| A segment could be confirmed with all copies in one zone | Found while preparing the run | [Fixed](bug-copies-in-one-zone.md) |

The verification ran with a forced collection every 3 s in its API processes, since the fix came after the run had started. Those processes also took most of the machines' free memory, so a third of the storage nodes
seemed unhealthy for minutes, and copies were still being checked during the lookups. The lookup and index processes were restarted before those.

Wrong guesses: that the receive budget starved the workers in the first table, where a fifth of their time had that label. It vanished with the leader's queue, which had released the calls in bursts, although the machines differed too.
And that a rehearsal with a tenth of the machines would show the costs of 50 chains. They grow with chains times workers, so it showed a tenth of them, which fitted.

**The loss of a zone**, with the leader and an etcd member, at half of 10.1 billion events: commits paused for 3 to 4 s, no read of 436 failed, and the rate went from about 105 to 72 million a second. The 29% that were verified were exact.
The full size did not fit on two zones' disks.

## What stands in the way

- **The backfill** is within twice its limit at 20 billion, but the limit is the work itself: 6.7 µs of CPU an event on these machines, of which the simulators, tunnels and kernel are 2.6. 200,000 events a second for each core need 5 µs with no idle core.
  A worker fetches 1.4 logs for each event, and its profile has no function above 10%.
- **The start** takes 50 s: 32 s until etcd has admitted 720 workers, and then discovery. It is most of the gap at 2 billion, which stays at 2.6 times its limit and was not measured again.
- **Lookups** cost 25 ms of CPU with 240 holders, and 14 more in tunnels, against the 3.2 ms that 20,000 a second on 64 cores allow. Key-ordered copies would give one holder for each lookup, but need 240 bytes an event, four times these disks.

The three clusters used 803 core-hours, of which the large one took 687.

## With the recheck

Questions that one machine could not answer: where the default's second read spends its time with 300 workers, whether 49 live chains still slow a backfill, and what power losses and clock jumps do on separate machines.
The machines and the method are those of the first table. Each cluster had other machines, so runs of different commits are not strictly comparable. Every run checked its final lookup, and "exact" means that all events were compared too.

### Before: 2.03 billion events, at 850cc974

| | Half of the machines | 90% | Last |
|---|---|---|---|
| **Wall time: 139 s. Limit: 49 s** (18,343 core-seconds on 376 cores). That is 2.8 times | | | |
| Workers connected | 10.0 s | 10.0 s | 10.0 s |
| First 1% of the machine's logs fetched | 9.5 s | 10.5 s | 10.5 s |
| Its last range read | 93.5 s | 112.1 s | 136.5 s |

| Until 90% had read | Share |
|---|---|
| Cores computing | 43%: workers 21, simulators 9, tunnels and kernel 7, storage 3, index 2, lookups 1 |
| Cores taken by the host; waiting for the disk; idle | 6%; 0.1%; 52% |
| Sending; disk | 87 MB/s a machine; busy 5% of the time |
| The workers' event loops | Computing 34%, **waiting in the recheck 28%, no task 28%**, the provider 3%, memory 2.5%, the store 2%, a permit 1.5% |

Everything was fetched after 45 s, and **the recheck took the other 93 s**. For 48 s it ran at half of the fetch's rate, with the leader at 0.99 of its core, since each query asked for its own permit. Then came a tail of 43 s on 10 cores,
in which tasks ended after one response to change their filters. The last machines were no slower than the median. Beside 49 chains the run took 145 s, with 119 terms.

The wrong guess was that the worker's CPU time would matter most at this size, as it does on one machine.

### After the main changes: 2.02 billion events, at 5447ebdf

With [prefetched permits](start-and-leader-at-full-size.md), [tasks that keep their filters](provisional-gaps.md#each-change), a [recheck beside the fetch](recheck-during-the-backfill.md) and a [shorter data path](recheck-data-path.md).
Those entries have each change's gain on one machine. At this size they were not measured apart.

| | Half of the machines | 90% | Last |
|---|---|---|---|
| **Wall time: 65 s. Limit: 43 s** (16,288 core-seconds). That is 1.5 times | | | |
| Workers connected | 7.5 s | 7.5 s | 7.5 s |
| First 1% of the machine's logs fetched | 6.5 s | 7.0 s | 7.5 s |
| Its last range read | 60.5 s | 62.0 s | 64.0 s |
| All its copies written | 52.0 s | 53.0 s | 65.0 s |

| Until 90% had read | Share |
|---|---|
| Cores computing | 70%: workers 35, simulators 16, tunnels and kernel 10.5, storage 5, index 2, lookups 2 |
| Cores taken by the host; waiting for the disk; idle | 7.5%; 0.1%; 22.5% |
| Sending; disk | 142 MB/s a machine; busy 9% of the time |
| The workers' event loops | Computing 69%, no task 13%, the recheck 5%, memory 4%, the store 3%, a permit 3%, the provider 3% |
| The leader | 0.82 to 0.98 of its core |

The tail is 2 s, and its machines were no slower than the median. Beside 49 chains the run took 70 s, with 70 terms. When a machine with two coordinators and an etcd member lost its power at 28 s, it took 74 s,
and the other two API servers refused no `latest` from the 15th second on. That machine did not lead the backfill.

### The slowest run since: 2.02 billion events, at 1885babf, exact

| | Half of the machines | 90% | Last |
|---|---|---|---|
| **Wall time: 105 s. Limit: 55 s** (20,687 core-seconds). That is 1.9 times | | | |
| Workers connected | 7.0 s | 8.5 s | 8.5 s |
| First 1% of the machine's logs fetched | 9.5 s | 9.5 s | 9.5 s |
| Its last range read | 96.0 s | 97.5 s | 103.5 s |

Cores were 56% busy and 40% idle. **The workers waited for permits 30% of the time**, and the leader used 0.95 to 1.0 of its core from the 12th second to the 96th. The last machine was a slow one, at 5,200 ns a log against 2,000.
The next run on these machines, beside 49 chains, took 78 s and waited 1.6% of the time for permits. A slower machine under the leader would explain that, but it was not measured.

### The last commit measured: 43128ef4

| | Half of the machines | 90% | Last |
|---|---|---|---|
| **Wall time: 81 s. Limit: 53 s** (19,990 core-seconds). That is 1.5 times | | | |
| Workers connected | 8.0 s | 8.0 s | 9.5 s |
| First 1% of the machine's logs fetched | 8.5 s | 9.0 s | 9.0 s |
| Its last range read | 67.5 s | 69.0 s | 79.5 s |
| All its copies written | 59.5 s | 69.4 s | 81.0 s |

Until 90% had read, cores were 76% busy (workers 35.5, simulators 17, tunnels and kernel 11, storage 6, index 5, lookups 2), 6% taken by the host and 18.5% idle. A machine sent 130 MB/s, and its disk was busy 9% of the time.
The workers computed 74% of the time, had no task for 14%, and waited for permits for 1%. The leader used 0.8 to 0.9 of its core. The tail is 10 s, and is not traced. [performance.md](../docs/performance.md#full-scale) has the other runs.

The runs since 5447ebdf used a fifth more CPU time than that one, and none matched its 65 s or its first commit after 3.9 s. The index processes' share has doubled, but the machines differed too, and the cause was not isolated.

### Power losses and clock jumps

During a backfill, one machine lost its power, then one zone with an etcd member, and then all machines. Each loss dropped the writes that had not been synced. Afterwards one zone's clocks jumped an hour forward, and another's an hour back.

| | 9 machines, 182 million events, at 850cc974 | 50 machines, 1.22 billion events, at 1885babf |
|---|---|---|
| Saved when the machine, the zone and all lost power | 0, 2% and 33% | Under 0.1%, 0.7% and 40% |
| The watermark, or the saved events beyond a reorg at the head, fell | Never | Never |
| All events compared with the ground truth | Exact | Exact |

So only the loss of all machines came at the peak. In the larger run, a race in the restart script left six storage nodes of all three zones down for 500 s. The recheck waited for the segments that only they had, and `stall_reason` advised another RPC endpoint.
The backfill ended 16 s after they had started.

### What broke, and what stands in the way

- **etcd, under 188 API processes beside 50 chains.** They were started to verify the run of 78 s. From 17 s later until the run was stopped after another 220 s, etcd 3.4 timed out, grew to 1.7 GiB, and every `latest` was refused.
  Half of that run's events were compared, and were exact. With one chain or five, the same processes did no harm. Whether it recovers without them was not tried.
- **The leader's one core** has no slack at 300 workers. Its cost is [for each frame](start-and-leader-at-full-size.md), and no function stands out.
- **Memory.** Workers stay within 512 MiB now. Storage nodes reached 593 MiB, and index processes 1.1 GiB in the merges after the backfill.
- **Elections without a fault** remain in the first 20 s, [as the coordinators appear](work-follows-demand.md#moves).
