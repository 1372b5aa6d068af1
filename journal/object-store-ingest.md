# Ingest into Garage on separate machines

## Problem

The first run on separate machines (3 control machines, 6 machines of 8 cores with Garage and 6 workers each,
200 million events) reached 1.1 million events a second and then collapsed to between 20 and 400,000. After
90 s it had saved 27 million events, while each Garage node had burned 100 CPU-seconds and written 5 GB. Its log
was full of `Could not reach quorum ... Timeout`.

The cause was a feedback loop. Garage's RPC timeout is 2 s, so that a paused node doesn't stop writes. With
`block_ram_buffer_max = "1GiB"` a gateway accepted more blocks than its peers' disks could sync in 2 s. The
writes then failed after doing their work, and each failure was retried on every other gateway in turn.

The machines' own limits: 200-265 MB/s received over the network, 180-510 MB/s of synced 4 MB writes.

## Options

Six processes on each of six machines put 14 MB objects for 5 s. Figures are per machine, of two machines,
before replication. One run each; they are good to about 20%.

| Garage settings | Uploads per process | MB/s | Errors | Garage CPU s per GB |
|---|---|---|---|---|
| 4M blocks, 1GiB buffer | 1 | 59 | 0 | 38-45 |
| the same, unsigned payload | 1 | 70-72 | 0 | 36-42 |
| the same, 3 MB objects | 1 | 50-55 | 0 | 37-42 |
| 1M blocks, 128MiB buffer | 1 | 30-34 | 0 | 48-58 |
| the same | 3 | 2-12 | 19 | 56-220 |
| **4M blocks, 64MiB buffer** | 1 | 72-73 | 0 | 39-40 |
| the same | 4 | 66-70 | 0 | 45-47 |

The last four rows also had glibc's mmap and trim thresholds raised, which changed Garage's CPU time little.

Wrong guess: that smaller blocks would finish within the timeout more easily. Each block costs an fsync, so 1M
blocks halved the throughput and collapsed sooner. An unsigned payload saves about 3 CPU s per GB, but gives up
the only check of the bytes before Garage acknowledges them, so payloads stay signed.

## Decision

- A 64 MiB buffer turns overload into backpressure. The cost: with one of three nodes paused, the buffer fills
  with its blocks, and a gateway falls from 190 to 32 MB/s until Garage marks the node down, 72 s later.
- A worker sends at most 32 MiB at once, halves that after an error, and backs off exponentially with jitter.
- A request tries at most three gateways.

70 MB/s a machine is three replicas at the disks' synced rate, so this is the roofline of these machines:
about 1.2 million events a second each at 57 bytes an event.

## At 47 storage machines

Five runs of 2 billion events on 400 cores, one for each row. Several changes share a row, so their own gains are not known.

| Run | Watermark at the head | Indexed lookup answered | What it showed |
|---|---|---|---|
| 1 | 250 s | not within the run | 12 million events a second; 423,000 calls; median segment 79,000 rows |
| 2 | 139 s | 260 s | 30 million a second; a 45 s tail; lookups at 190 ms |
| 3 | 136 s | never | Lost objects |
| 4 | 99 s | about 280 s | The index merge slowed from 100 to 25 MB/s |
| 5 | 100 s | 130 s | |

**Run 1.** Three Garage nodes timed out for everyone, and an object with a block on two of them failed on every retry. There were
three API servers, each reading all indexes through one gateway, which is the likely cause: it went away when requests took turns
over the gateways. Upload errors also moved a worker's tasks after 3 s, which threw away fetched logs and doubled the calls, and
slower tasks cut smaller segments by age, each with its own synced metadata writes. Fixes: a replica timeout that grows with the
cluster, 15 s before tasks move, segments of 458,752 rows, and no more tasks while uploads back up. Each Garage node also spent 28 s
checking the layout, by a binary search over a capacity of 10^12 with 47 zones; with 1,024 and one zone, the first commit came at
19 s, not 45.

**Run 2.** Four machines had taken many tasks per worker while they waited for permits at the start, and finished 45 s after the
rest. Waiting for a permit no longer counts as idle. The merged index now also took segments above the watermark, in commit order,
so its runs interleaved and a lookup stepped through every segment. Runs are now built only from consecutive segments.

**Run 3: hedged uploads lose data.** Reads failed with `conflict/inconsistency between object and version state, version is
deleted`. A slow upload had been hedged through a second gateway under the same key. By Garage's source, a complete version deletes
the earlier ones, and a cancelled request marks its own version aborted even after it has completed. So the acknowledged version
can be deleted by a later one that is then aborted. We had assumed that a PUT of identical bytes is idempotent. A key is now written
once, and that error counts as a missing object. It did not recur in later runs.

**Run 4.** `py-spy` showed 60% of the API server's interpreter time in a sweep of the cache directory, which ran after each index run
and read the status of 8,000 cached footers.

**After run 5.** Starting 94 more API processes stopped etcd for 40 s. We blamed their reads of the log. The cause showed in
`benchmarks/coordinator.py`: etcd's gateway sends all calls over one HTTP/2 connection, and beyond about 250 open watches per member
no call is served. The 300 workers held 600. Workers now hold none in a large cluster, and the benchmark with 1,000 passes. In the next
full-scale run, 90 more API processes started with no such stop.
(The client has since moved to gRPC, which has no such limit: see
[metadata-store-and-election.md](metadata-store-and-election.md).)

## The ceiling at 30 million events a second

Ingest per machine fell from 1.0 million events a second with 5 machines to 0.6 with 47, with 44% of the cores idle. We had blamed
the synced writes of blocks, but the disks were busy only 20% of the time. Garage's metrics, compared node by node, showed three nodes
with 11,400 table updates and 1,000 flushes a second, against 2,500 and 310 on the others. They hold the bucket's object counter, which
every node updates after every change of an object. By Garage's source, a database transaction blocks the Tokio thread that runs it. So
46 writers kept all 8 threads of those nodes waiting for LMDB's lock, and blocks sent to them filled every gateway's buffer.

Steady rates, between 15% and 85% of the events. One run each, of 1 billion events on 47 machines or 121 million on 5. Rows of one
group ran on the same machines.

| Group | Change | Million events a second, 47 machines | 5 machines |
|---|---|---|---|
| A | None | 28.1 | 5.1 |
| A | **128 Tokio threads** (64 on 5 machines) | 43.5 | 5.0 |
| A | 2 Tokio threads | | 3.9 |
| A | `metadata_fsync = false`, only as a bound, since it loses data | 46.8 | 5.6 |
| B, 2 billion events | None | 36.0 | |
| B | `block_ram_buffer_max` of 256 MiB, to let slow nodes lag | 24 to 36, with upload timeouts | |
| C | None | 39.4 | |
| C | Workers at niceness 10, so that Garage goes first on a slow machine | 37.7 | |
| C | An RPC timeout of 3 s, not 10, to free the buffer sooner | 35.3 | |

Garage now gets three threads for each peer. Spreading the objects over many buckets would also spread the counter. It was not built: it
can gain at most the 8% up to the bound, and the counter's updates would no longer be batched.

Groups B and C are slower than A because their three API servers keep up with the indexes. Garage moves a whole block for each of those
reads, which we estimate at a fifth more traffic. What remains is that every node holds an equal share, so the slowest machine sets the
pace: a group in which the host took a third of one machine's CPU time reached 28.9.

A quarter of Garage's CPU time on these machines is the kernel's zeroing of fresh page cache, by `perf`. That cost is particular to
virtual machines whose memory is backed on demand, so we left it.

At 4b5a795, 30 workers reached 5.6 million events a second instead of 4.8, while 300 stayed at 36 to 38 million. So the share of linear
fell from 77% to 64%. The two pairs ran on different machines.

## The tail and the first lookup

| Symptom | Cause | Fix | Gain |
|---|---|---|---|
| 11 to 13 s to the first commit, even with 5 machines | The test machines had bytecode caching turned off | None in the product | The first commit with 47 machines at 9 to 17 s |
| The first lookup came 26 s after the watermark, at half scale | An index read waits 0.5 to 0.8 s behind the writes, so 48 in flight merged 60 of 170 segments a second | See [indexes.md](indexes.md) | 0.6 s |
| The last 1% took 14 s in one run and over 30 s in another, with one or two workers busy on a few machines | A worker that waited for memory looked idle and took up to 32 tasks, each too short to split | Waiting for memory counts as busy. At the end, a saturated worker stops half of its tasks early if other workers are empty | 2.0 s, for both together |
| With a storage machine cut off, the first lookup came 28 s after the watermark | Probably index reads that wait 10 s for the lost replica | A lookup shares the merge's downloads | None: 31 s in the next run |
| The same | Garage kept calling the lost node for 78 s | [Disconnect it](garage-supervision.md#disconnecting-a-silent-node). All 45 others did so after 5 to 6 s, and none disconnected a healthy node | 0.3 s. The run with faults went from 1.52 to 1.24 times the clean one |

## Adding storage under load

Ten Garage nodes joined 17 at the peak of a backfill. Uploads fell by half for about 10 s when they connected, and nearly stopped for
about 20 s at the new layout, with every Garage process using one core. By its source, Garage checks the layout after each
acknowledgement from each node, with about 15 maximum-flow computations under a lock that every request needs. We found no setting that
avoids it.
