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
