# Indexes and the cache

[Shard indexes](shard-indexes.md) have since replaced the merged runs.

## Problem

No lookup may scan history, on 8,000 segments and two billion events, and a transaction hash that does not exist
is the worst case. Indexes must be ready when the backfill ends, without costing it much CPU or many bytes.

Timings are from `benchmarks/lookups.py` and one-off scripts, on a shared and heavily loaded machine.

## Options

| Design | Missing hash | Cost |
|---|---|---|
| A Bloom filter per segment (not built) | 8,000 probes. At 1% false positives, 80 needless segments; it does not name the row group. | about 1.2 bytes per key |
| Sorted keys per row group, probed per segment | 290-340 ms on 540-640 segments | 3.1 bytes per key, 4.4 per event |
| **The same, merged into runs in the node's cache** | 0.17 ms on 538 segments | 47 ns and 6.2 cached bytes per event, per node |
| Runs in the object store (not built) | One request per run, and a request costs Garage about 10 ms of CPU | twice the index bytes, and a commit protocol |

The stored keys stay the only index that correctness needs, and the path for segments that are in no run.

A run's buckets are unsorted. A probe has to read its bucket whole anyway, to verify the checksum: a damaged
run that went unnoticed would hide events. Without an order, building is one counting pass and merging is a copy.
Runs are read with `pread` and not mapped: a probe of a 457 MB run took 8.7 µs, and a truncated file is an error
and not a SIGBUS.

## Keeping up with a backfill

At 2 billion events the first lookup came 30 to 60 s after the watermark. Each API server must download every index,
so the floor is set by its link: 4.7 bytes per event at 43 million events a second was 200 of its 250 MB/s.

| Version | Result |
|---|---|
| Runs of consecutive segments only, since interleaved runs cost a lookup one step per segment | 30 s at 2 billion events and 30 million a second. 300 workers leave gaps everywhere until the end |
| Runs in commit order. A span of records renumbers the row groups of all runs that it touches, so the order is free. The record gives the index's offset: 4.7 bytes per event, where a guessed range took 6.2. 48 reads in flight (commit dde8f4e) | 26 s at 1 billion events and 43 million a second |
| 8 reads in flight per gateway, a run from whichever indexes arrive first, and a scan that uses runs built after its start | See "Full scale" in docs/performance.md |
| The index sorted by key over the segment, each key once: 3.5 bytes per event | The same run |

- I cut the reads in flight from 96 to 48, because I feared that a saturated link made the S3 store repeat them. The
  opposite was the limit: a read waits 0.5 to 0.8 s behind Garage's writes, so 48 gave 60 segments a second of 170.
- Of those 26 s, 16 came after the index was complete. The lookup had begun earlier, and went on downloading the
  indexes of the catalog with which it had started.
- A fixed 384 reads would overload three nodes, which failed reads at 512 in flight and none at 128.
- I expected sorted input to make a run three times cheaper to build, and the commit says so. It did not: 14 to 23 ns
  per event against 12 to 19. The old scatter was not bound by its cache misses.
- Not built: runs in the object store, which would spare the download. Every probe would cost Garage a 4 MB block per run.

## Full scale, simulated

The merge policy, run on the sizes of 8,000 segments, ends with 29 runs and copies each entry twice. With that
many records and runs (random keys, one run at full size and the others nearly empty):

| | |
|---|---|
| Opening the runs | 11 ms |
| First catalog of the records, and again when the runs change | 9 ms |
| Catalog after a commit | 0.25 ms |
| Missing hash | 0.85 ms, plus about 0.1 ms if all runs were full (extrapolated) |

A full run had 0.026 false row groups per key, so about 0.7 over all runs. The background task first listed all
segments twice a second in every API process, for 5.6 ms each time. It now compares each layer's last segment (0.2 ms).

## What the keys cover

- A key hashes only the last 20 bytes of a topic, because the decoder ignores dirty padding before an address. The
  first version hashed all 32 and would have missed those rows. Short `bytesN` topics lost their index in exchange.
- Data words that look like addresses get keys too, since wallets often sit in arguments that the ABI does not
  index (`user` in a lending pool's `Supply`). It adds at most 0.09 keys per event.
- Keys name the topic's position but not the event. `args.to` therefore read 136 row groups for 72 rows, since other
  events hold the same wallet at that position. A busy pool with an event that it never emits scans to the budget.
  Keys of (address, topic0) would fix the second for an estimated 1.8 bytes per event, which the size target lacks.

## Reading from Garage

I assumed that a ranged read costs in proportion to its size. Garage reads and verifies the whole 4 MB block, so
any request cost it about 10 ms of CPU (one node, loopback).

| Cold lookup, nothing cached but the runs | ms |
|---|---|
| Transaction hash | 43-77 |
| A page anywhere in history | 61-93 |
| 100 events of a quiet pool | 220-470 |

- Fetching a segment's index and footer in one request halved Garage's CPU for merging, from 236 to 113 ns per event
  (segments of 90,000 rows).
- A segment that lookups miss five times is downloaded whole while the cache has room. The cold pool's lookup took
  400-470 ms before and 220-280 ms after, but the load fell in between, so this is no evidence of a gain. Its purpose
  is to end the misses sooner.
- A cold history page is bound by dictionaries, of about 2 MB per segment. Downloading single pages was not built: it
  saves an estimated 75% of the bytes, but needs a second round trip and 1.7 times as many block reads.
- The cache is one sparse file per object. A hole fails its checksum like any damage, so processes share it without locks.
- When all replicas of a block are damaged, Garage answers 200 and cuts the body. That was first reported as an
  unavailable store, so the range was never repaired. A fault test found it; it is now a corrupt object.
