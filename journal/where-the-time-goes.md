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
