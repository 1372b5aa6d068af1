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
