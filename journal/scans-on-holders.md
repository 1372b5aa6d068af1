# Scans on the holders

## Problem

On the full store, 200 lookups a second were too many: 48% were answered, at a p50 of 2.8 s. An API server downloaded each touched
segment's dictionary, so a page of one pool's history moved 32 MB to return 36 KB. The first lookup after a backfill took 7 s, in one
request per segment.

The roofline for 10,000 lookups a second on 200 cores is 20 ms of CPU each, clients and network included. A lookup from local files took 2 ms.

All cluster figures are single runs on virtual machines whose traffic goes through tunnels on their own cores, and whose kernels drop idle
pages from the page cache within a minute or two.

## Options

| Design | Outcome |
|---|---|
| Cache every segment on every API server | What there was. It needs 113 GB on each, and was deleted with its filler |
| Download single dictionary pages | Not built: two or three dependent round trips per segment, and still 2.8 MB for that page |
| Each holder merges the index of its own segments | Not built: every lookup would ask every node, so adding nodes would add no capacity |
| Holders follow the commit log and get a query | Not built: each would need a proof that it is not behind |
| **The API server's merged index picks row groups, and a request names them** | A holder needs no metadata. The price is 6 bytes per event on each API machine |

A *round* covers the segments that should fill the page. Each holder stops at the page's row count, and says where. Rounds on 238 million
events of the full chain's end, with the segments dealt to 24 holders in one process:

| Rows assumed per occurrence of a key | Pool's latest 20: rounds, requests, rows read | Wallet's | 100 of history |
|---|---|---|---|
| 1 | 1.0, 5.8, 31 | 1.4, 7.5, 19 | 1.0, 11.9, 162 |
| 1.5 | 1.2, 5.3, 25 | 1.5, 7.8, 19 | 1.2, 12.7, 128 |
| 2.2 | 1.5, 4.9, 22 | 1.6, 7.9, 19 | 1.6, 12.8, 108 |

The number of requests hardly depends on it, so it is 1.2, for few rounds. Choosing among the three copies so as to ask fewer holders was
not built: every node would then need all its copies in memory, and not a third.

From local files the rounds cost what the old loop did, within the noise of `benchmarks/lookups.py` (1.7 against 1.65 ms for a pool's latest 100).

## Unmerged indexes

A segment that is in no run is sent without a bitmap, and the holder probes it in the same request. Rounds grow by the density seen so far, so
an absent hash takes three. Probing without decoding the postings cut 230 segments from 235 to 84 ms of CPU. With no merged index at all, an absent
hash over 2 billion events on 25 holders took 1.1 s from cold disks, and 0.4 to 0.5 s afterwards.

## Cold disks

Copies are written past the page cache. At 1,200 lookups a second, 8 holders of 2 cores were overloaded for the first 15 s, at 8,000 reads a second each.

| Filling the page cache | CPU ms per MB |
|---|---|
| Random reads of 12 KB | 4.7 |
| Sequential reads | 3.0 |
| `POSIX_FADV_WILLNEED` | 0.33 |

So a file that lookups keep using is read ahead, while memory is unused. The overload then lasted 4 s, at 900 a second.

## Beside a backfill

The first version had a p99 of 1 to 4 s on those 8 holders, and 0.2 to 1 s on the full store. Three causes were found:

- A hedge that won moved the holder's whole load to cold copies for a second. Now its late reply ends that.
- A cold read waited behind the backfill's writes, and the process's other lookups waited behind it. Reads now carry `RWF_NOWAIT`, and a
  kernel call that misses the page cache is repeated in a thread.
- Merging the other chain's index took two cores of each API machine, inside a process that also served. It has its own process now.

They were not measured apart. What remained was the CPU. On 7 holders of 4 cores, each with 3 workers and their simulator, at 1,200 lookups a second:

| Workers' priority | Typical p99 of a second | Million events a second |
|---|---|---|
| Normal | 235 ms | 4.5 |
| **Niceness 10** | 140 ms | 4.3 |
| `SCHED_IDLE` | 110 ms | 4.3 |

`SCHED_IDLE` would let SQL queries, or any other program, starve the backfill.

## The first limit was the API server

I expected the holders to be. On 200 million events a lookup took 2.6 ms there and 2.7 ms on the holders, so I gave the API 64 of 200 cores. On 2 billion
it took 4.1 ms, and 17% of 10,000 a second were refused. That run's index cache was also full, which left the newest segments unmerged.

| Share of an API process | |
|---|---|
| Probing the runs | 15% |
| Requests to holders: TLS, framing, unpacking | 20% |
| Merging, filtering and rendering rows | 10% |
| HTTP, admission, the snapshot, the event loop and following the commit log | Most of the rest, with no function above 2% |

Runs interleave, so each span of 32,000 row groups had read the buckets of several. Now each run is read once, when its first segment is next, and a heap
merges the candidates. A reply is one buffer instead of twelve arrays.

## The full store

docs/performance.md has two runs at 10,000 a second. Between them, these changed together:

- A new run at the head had dropped every cached bitmap, in all API processes at once. That fits a spike of 900 ms with no reorg. Unchanged runs now keep theirs.
- Cold holders had queued reads until clients timed out. The queue is now bounded to a second, and the cold start has no timeout.
- Further rounds plan two standard deviations more rows. The slowest kind, wallets, did not get faster.
- The second chain's simulator got the lowest priority.
- I moved cores from 24 storage machines to 12 API machines, leaving 22. That was wrong: the holders were then the busier side.

Refusals in the steady state fell from 985 to 8, but failover got far worse: 6% refused during a pause, against 7 requests. The paused machine's peers had 0.2 of
their 4 cores idle, and made 2,000 small reads a second. Their copies took about all of their memory, so the readahead had probably stopped. The pause
cost as much at 7,000 a second, so load alone does not explain it. Other suspects, not separated: the new bound on the disk queue, whose refusal makes the API
server refuse other lookups for 20 ms, and the few machines that share copies with any one.

Not tried: reading ahead by displacing idle pages; wider copysets; answering `latest` from the ancestor during a reorg; and a holder's request in one kernel call.
