# Serving under load

All figures are from `benchmarks/serving.py` or one-off scripts, on a shared 32-core AMD EPYC virtual machine, with
20 million events (`--scale 0.01`). Other jobs ran beside them, and old and new versions were run once each, not
alternately. Only large differences mean anything.

## Overload

Four API processes answer 1,500-1,900 lookups a second. A heavy client sent 4,000 a second and a light one 50.

| Version | Light client, p50 and p99 |
|---|---|
| Round-robin queue, refusing after 0.5 s | 199 and 9,900 ms |
| 32 listening descriptors, and four starts per iteration in place of one | 1,250 and 4,800 ms |
| Refusal on arrival behind a standing queue | 840 and 3,000 ms |
| The timer bug fixed (one process, a quarter of the heavy load) | 102 and 264 ms |
| Two starts per iteration, and a collection threshold of 10,000 (the same setup) | 39 and 107 ms |
| The last version on four processes, two runs | 23-27 and 71-72 ms |

- A semaphore does nothing for handlers that are bound by CPU: each finishes before the next is read, so the backlog
  sits in the kernel, where it cannot be reordered or refused. The queue therefore starts only a few requests per loop
  iteration.
- The first version's 10-second tail fits libuv accepting one connection per iteration, which makes new connections
  wait in the kernel's backlog. Listening on 32 duplicates of the socket needs no accept loop of our own.
- I blamed the machine's load average of 130 for the second row, and lost time. Those processes were pinned to two
  other cores. Measuring the length of a loop iteration showed 130 ms and about 35 starts in each, not 4: the expiry
  timer called the dispatcher directly and cleared its "scheduled" flag, adding one more chain of callbacks every 250 ms.
- Large pages of children were formatted in a thread to spare the event loop. That made it worse: the thread holds
  the GIL for 5 ms each time a lookup releases it. Beside 8 clients that read 10,000 children in a loop, a small
  lookup had a p90 of 319 ms with the thread and 44 ms with slices on the loop.

## Lookups

The mix is equal parts of a pool's latest 20 events, a poll, a wallet's latest 20, a transaction hash and a history
page of 100, with 20% uniformly cold keys. A reorg falls in each run, and a second chain backfills.

| Deployment | Rate | CPU each | p50 | p99 | p99 without the second after a reorg |
|---|---|---|---|---|---|
| Embedded, 4 processes, three runs of 15 s | 1,250 | 2.3 ms | 5.8-6.2 ms | 46, 48, 68 ms | 21, 29, 30 ms |
| The same, one run, with a slow refetch of the new branch | 800 | 2.7 ms | 5.5 ms | 468 ms | 17 ms |
| Cluster, 6 processes, 20 s | 1,200 | 2.8 ms | 6.3 ms | 76 ms | not measured |
| Its survivors, after an API server and a storage node were killed | 800 | | 5.2 ms | 43 ms | not measured |
| The cluster's first 8 s, with empty caches | 1,200 | 3.8 ms | 106 ms | 3,000 ms, and 48% refused | not measured |

HTTP and the snapshot layer cost 0.4 ms, of which aiohttp is 0.16. The rest is the scan, at about 14 row groups per
lookup: poll 0.6 ms, hash 0.6, latest 1.4, wallet 3.1, history 4.2. A sampling profile put 11% in `os.open`, which
suggested a cache of descriptors. A deterministic profile put it at 2%, so it was not built. No function is above 6%.
A real gain needs fewer row groups per sparse key, which is a matter of the segment's order.

## At 200 million events

docs/performance.md has the final table. A lookup's CPU rose from 2.3 to 3.1-3.5 ms, since a sparse key's rows share
fewer row groups: a wallet reads 21 and a history page 33. A sampling profile gave 43% to row groups (13 points of it
in `pread`), 12% to the index, 10% to the exact filter, 7% to rendering and about 12% to aiohttp.

| Change | Mean CPU of a scan, three alternating runs on a busy machine |
|---|---|
| Before | 1.42, 1.44, 1.92 ms |
| Descriptors kept for one loop iteration, marks of common keys cached, fewer NumPy calls | 1.34, 1.54, 1.58 ms |
| The same, reading up to 64 or 128 dictionary pages singly, not 24 | 1.48-1.63 and 1.45-1.79 ms; not kept |
| The same, with 256 or 1,024 partial dictionaries in memory, not 32 | 1.57-1.72 and 1.47-1.84 ms; not kept |

None is a gain beyond the noise, and they were not timed singly. The first is kept because it reads fewer bytes (1.9 MB
per wallet against 2.4). Mapping the segments was rejected: bytes could change between their checksum and their use.
The target needs smaller row groups, or a second copy of the rows ordered by address.

## The cache

The 4 GiB default held a third of 200 million events. It is now half of the free disk. A fixed share taken at the start
would be wrong, since the store grows on the same disk afterwards. The nodes of a local cluster share one cache: three
would need 38 GB beside 35 GB of replicas.

Segments are now downloaded ahead of the lookups, but only once the chain is live, so the backfill does not pay. 12.8 GB
were cached within 8-10 s. That shortens the cold period and does not remove it: 80% of 5,000 lookups a second were
refused in its first 6 s. The old version was not run at that size (48% of 1,200 a second at 20 million events).

## Exports

Events a second on one connection, three runs each:

| Version | NDJSON | Arrow | Arrow without `args` |
|---|---|---|---|
| Scan, render and write in turn; Arrow through a `BytesIO` | 750,000-790,000 | 710,000-750,000 | 990,000-1,040,000 |
| Three slices rendered ahead in threads, with no copies | 1,050,000-1,210,000 | 920,000-1,090,000 | 1,160,000-1,440,000 |

The event loop is now the limit, and writing 500 bytes per event to the socket is half of its time. More than one
connection, each with its own block range, spreads over the API processes.

## Access

- Quotas are a GCRA timestamp per key in a file that a node's processes map. A bucket per process would multiply the
  quota by a number that depends on how the kernel spreads connections, and one in etcd would cost a write per request.
- A keyless API on loopback refuses other web origins and `Host` names. With `Access-Control-Allow-Origin: *`, any
  page that the operator visits could read the index and run SQL on it.
