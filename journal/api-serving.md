# Serving under load

All figures are from `benchmarks/serving.py` or one-off scripts, on a shared 32-core AMD EPYC virtual machine, with
20 million events (`--scale 0.01`). Other jobs ran beside them, and old and new versions were run once each, not
alternately. Only large differences mean anything.

## Overload

The queue of this section has been replaced: see admission.md.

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

## At 200 million events

A lookup's CPU rose from 2.3 to 3.1-3.5 ms, since a sparse key's rows share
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

## The roofline, and a scan in one kernel

The mean lookup of the mix needs 13 row groups and 30 dictionary pages. Measured costs on a busy machine:

| Work | Cost | Per lookup |
|---|---|---|
| A `pread` at a random offset of the page cache | 5 µs, plus 0.16 µs per KB | 0.3 ms for 43 random reads and 0.55 MB |
| XXH3 of bytes that were just read | 0.013 µs per KB | 0.01 ms |
| Selecting and decoding | 10 µs per row group | 0.13 ms |
| HTTP, the snapshot and rendering: a poll, with only polls running | 0.4 ms | 0.4 ms |

That is about 0.85 ms, against 3.1 to 3.5. The rest was Python with cold CPU caches: the mix cost 3.0 ms where the mean of
its kinds, each run alone, was 2.3. A lookup copied 1.6 MB through a 1 MB cache and made 2,000 Python calls.

| Change | One saturated process, busy machine | 15 processes at 5,000 a second, idle machine: CPU, p99 |
|---|---|---|
| Before | 3.0 ms, 1.6 MB | 3.1-3.5 ms, 509 ms, 13% refused |
| Words whose page is missing are deferred, so that pages are read together (commit c7b3487) | 2.75 ms, 1.4 MB | 2.7-2.8 ms, 219 and 983 ms |
| One kernel call per segment, which calls `pread` and XXH3 itself, stops at the page's limit, and reads only the chunks of its rows. An argument filter also tests the event there (commit 7b0e06c; not timed apart) | 1.6-2.2 ms, 0.6 MB | 2.2-2.3 ms, 52 and 67 ms |
| Less background work, and rebalanced connections (commit a103093; not timed apart) | | 1.8-2.0 ms, 22, 35 and 1,123 ms |

- Deferring was a wrong guess. I had priced a Python call at its cost in a hot loop, and so expected a native loop to save
  45 µs. The kernel made deferring needless, and it was removed.
- The kernel calls the `XXH3_64bits` that the `xxhash` wheel exports. Its Linux wheels of 3.5 and 4.1 do, on x86-64 and ARM.
- Row groups of 1,024 rows would halve the core, but cost 1.6 bytes per event and an estimated 4% of the backfill's CPU.
- For a minute after a backfill, workers merge small segments. Each new one made all 15 processes list the cache and
  drop their cached probes. Reads also set each file's time every 10 s, which only an eviction needs.
- SO_REUSEPORT left the processes at 0.44 to 0.89 cores in the first seconds. With a busy process closing one connection
  per 50 ms, it was 0.59 to 0.72.
- Every lookup of `latest` waits from a rollback until the new branch is committed. That took 150 ms, and 45 to 80 ms once
  the follower reused its poll. Answering from the abandoned branch meanwhile was rejected, although it is within the 5 s bound.
  The run with 1,123 ms waited 1.2 s there, which fits a call in the provider's 1% tail of 1 s.
- What is left is flat: the scan kernel 19%, aiohttp about 17%, the exact filter 7%, index probes 7%, rendering 6%, building
  the filter 5%, admission 4% and opening files 3%. About 1,200 Python calls remain. 1 ms would need most of a request in kernels.

## The cache

The 4 GiB default held a third of 200 million events. It is now half of the free disk. A fixed share taken at the start
would be wrong, since the store grows on the same disk afterwards. The nodes of a local cluster share one cache: three
would need 38 GB beside 35 GB of replicas.

Segments were first downloaded ahead of the lookups only once the chain was live, so that the backfill did not pay. 12.8 GB
took 8-10 s, and 80% of 5,000 lookups a second were refused in the first 6 s. Now a worker copies each segment into a cache
that an API server shares, and other servers download 32 MB/s during the backfill. With that, 1.5% were refused, and none once
lookups were cheaper. A backfill of 101 million events took 49, 58 and 52 s without the copies, and 52 and 52 s with them.

The filler's test failed now and then with a cache of 12 objects, and was given 14. The cause was in the cache: a write was
counted twice if another thread's sweep measured it first. That is fixed, and the test has 12 again.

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
