# Indexes and the cache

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

Runs take only segments below the watermark, in block order. A scan for the latest events of a busy pool then
stops in the first run. The price is that segments behind a slow chunk are merged only once it is committed.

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

A scattered row costs 60-70 µs: about 19 to read and verify its row group and pages, 18 in the two kernels, and the
rest in system calls and Python. That, and not the index, bounds the lookups of quiet pools and wallets.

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
- The cache is one sparse file per object. A hole fails its checksum like any damage, so processes share it without locks.
- When all replicas of a block are damaged, Garage answers 200 and cuts the body. That was first reported as an
  unavailable store, so the range was never repaired. A fault test found it; it is now a corrupt object.
