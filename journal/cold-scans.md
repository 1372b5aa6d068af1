# Scans of segments that are not cached

## Problem

Verifying the full store, with an API server on each of 47 machines, read 14 million events a second. The same machines had *written* 37
million a second. On one machine, with 2.1 GB stored and a 1 GiB cache, `/proc/PID/io` showed Garage reading 14.7 GB for one export.

A scan is cut into partitions of about 3 MB of stored bytes, and different processes read them. Each fetched the footer, the dictionary and
its row groups, and Garage reads and hashes one or two whole 4 MB blocks for every such range.

## Options

| Option | Result |
|---|---|
| Longer export requests: 20 instead of 94 | The same bytes. We had blamed the slow start of each scan |
| A cache of 1 GiB instead of 0.05 | 29% fewer bytes, by shared dictionaries |
| One partition for each segment | Not built: its output would be about 100 MB, and 32 are in flight |
| **A reader that misses 8 parts at once caches the whole segment, and the others wait for it** | Below |

An Arrow export of 40 million events from three Garage nodes, with a 1 GiB cache. Three alternating pairs at load averages of 40 to 85, with
exact digests:

| | Before | After |
|---|---|---|
| GB that Garage read | 14.7, 14.8, 14.8 | 3.8, 3.8, 3.7 |
| Garage's CPU seconds | 35, 32, 38 | 11, 10, 11 |
| The readers' CPU seconds | 46, 43, 48 | 40, 36, 39 |
| Seconds, mostly bound by the one verifying client | 27, 27, 24 | 25, 23, 22 |

Lookups and selective scans still read ranges, since they need a small part of each segment.

## What it did not fix

The first version compared the segment with the cache's whole capacity. On five machines whose 1 GiB caches were full of the merged index,
verification still read only about 0.5 million events a second and machine. We inferred that segments were evicted before their partitions had
read them, and the rule now subtracts the index.

On the full store, with 1.5 GiB caches and no index, 12 of 135 clients had finished after 67 s, where all had taken 141 to 164 s. That run
was stopped there, with the machines' CPUs about two thirds busy. So the gain at full scale is not known, and neither is the remaining bottleneck.
