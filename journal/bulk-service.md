# The bulk service

## Problem

On 200 million events, three serving targets were missed:

| | Measured | Target | Cause |
|---|---|---|---|
| Arrow on one connection | 1.0-1.3 million a second | 2 million | One API process scanned, rendered and sent. |
| `chainfill export` to Parquet | 0.96-1.13 million | 2 million | The client downloaded raw logs, started 12 processes, and passed each event through two files. |
| Daily volume of the busiest pool | 0.9-2.9 s | 1 s | Each API process started its own SQL process, in its first query. |

## Roofline

CPU per event, on a machine under other load, where it is higher than on an idle one:

| Stage | Cost | Parallel | Bound |
|---|---|---|---|
| Scan, decode and serialize Arrow | 1,000 ns | In 16 readers | 16 million a second |
| Send its 500 bytes on one TCP connection | 310 ns of the event loop, mostly in the kernel | No | 3.2 million |
| Receive them with `http.client` and pyarrow | 300 ns | No | 3.3 million |
| Scan, decode and encode Parquet, 103 bytes | about 3,000 ns, by the earlier measurements of its parts | In 16 readers | 5 million |
| Find the busiest pool's rows, which are in every row group | 28 ns per stored event | In 16 readers | 0.35 s for 200 million |

So one connection is enough if other processes do everything but the sending.

## Options

| Option | Verdict |
|---|---|
| More render threads in the API process | Not built. Threads had already failed to scale for SQL ([sql.md](sql.md)), and they run at the lookups' priority. |
| A faster client: forked converters, no temporary files | Not built. The raw logs are several times the size of the Parquet file, and the client would still load Numba. |
| Fork the SQL process from each API process | Not built. It avoids the imports, but 5 API processes would have 160 readers, each with cold caches. |
| One service per node, whose readers run SQL scans and encode exports | Chosen. |

Any API process starts the service under a file lock. It binds the sockets first, so that clients wait in the backlog and
there is no readiness protocol. One connection carries one partition, which makes the backlog the queue that all queries
share. The parent holds the loaded code and forks a worker when none is idle, so a killed engine is replaced by a fork.

The cost is that the server now spends the CPU for Parquet and CSV, at low priority, and keeps the service's memory.

## Results

200 million events on an idle 32-core virtual machine, three runs each. The columns are separate deployments with fresh
seeds, not alternating runs; the middle one is `chainfill run`, and the others are `chainfill cluster`.

| | Before | The service | With the faster read-ahead |
|---|---|---|---|
| First query of a node, 10 rows | 1-3 s | 0.09 s | 0.14 s |
| Daily volume of the busiest pool | 0.9-2.9 s | 1.00-1.07 s | 0.60-0.64 s |
| Top 10 pools | 6.0-7.3 s | 5.5-5.8 s | 3.8-4.5 s |
| Parquet file, millions a second | 0.96-1.13 | 2.9-3.5 | 3.5-4.2 |
| CSV file | 1.16-1.27 | 2.0-2.1 | 2.2-2.5 |
| NDJSON file | 0.55-0.68 | 0.67, 1.5, 1.8 | 0.64, 1.5, 1.6 |
| Arrow, 14 million events | | 2.3-2.6 | |
| Arrow, 1.2 million events | 1.0-1.3 | | 1.6-1.9 |

The last column also has a faster segment scan, whose share was not separated. The first NDJSON file, of 5 to 8 GB, was the
slowest both times. The likely cause is the virtual machine's first use of that much page cache; it was not isolated.

## Partitions

A fixed size suits neither a rare event nor NDJSON, so each partition is sized by the output of the previous one.

Wrong guess: the read-ahead doubled once per consumed partition. A selective scan has about 50 partitions, and spent its
first three rounds with most readers idle. Twice the readers then gained little (0.81-1.13 s), and made the top 10 pools
(6.0-6.9 s) and the median pool (0.38 s against 0.25 s) slower, so the default stays 16. The read-ahead now grows eightfold.

## Moving the bytes

| From a reader to a TCP client, ns of CPU per byte, three runs | Reader | API process |
|---|---|---|
| Unix socket, `recv` and `send` | 0.36-0.47 | 0.75-0.90 |
| The same with a 4 MiB send buffer | 0.32-0.44 | 0.82-0.85 |
| `memfd`, `mmap` and `send` | 0.87-1.08 | 1.18-1.40 |
| `memfd` and `sendfile` | 0.82-1.16 | 0.98-1.08 |

I expected `sendfile` to win, since it copies nothing. It lost, presumably to allocating and freeing 4 KiB pages.

| Change, each by itself | ns per event |
|---|---|
| One Arrow message per HTTP chunk | Client: no gain above the noise |
| Frame the chunks without aiohttp's copy | Event loop: 407 to 319 |
| Receive into NumPy's buffers in place of Arrow's | API process: 805 to 735 |
| A read-ahead of 8 in place of 32; not kept | Wall time: 616 to 729 |

The second and third change, with an earlier start of the readers, were then timed on an idle machine, in three alternating
deployments of 10 million events. Exports of 4 to 6 million events as Arrow went from 2.5-2.8 to 2.6-3.2 million a second.
Those of 1 to 2 million ran at 2.0-2.8 million, since reaching full speed takes about 0.1 s.

## Effect on lookups

At 4,000 lookups a second, with the top 10 pools running without pause on the same 32 cores, p50 rose from 4.0 to 6.0 ms. p99
rose from 91 to 103 ms, or from 14 to 35 ms without the second after a reorg. A lookup's own CPU time rose by a fifth, which
points to shared caches and cores more than to scheduling. `SCHED_IDLE` was not tried: beside a backfill that uses all
cores it would give a query 0.3% of one.

## "The object store cannot be reached"

A query once failed with that message while all stores were up. With a cold cache, 16 readers had 32 range reads each in
flight, and Garage reads a whole 4 MB block for each. I reproduced it with 16 processes and a cluster confined to two busy cores:

| Reads in flight | Store client | Succeeded | Failed | Reported as corrupt |
|---|---|---|---|---|
| 128 | As it was | 404 | 0 | 11 |
| 512, two runs | As it was | 732 | 662 | 48 |
| 128 | Adaptive hedging and retries | 388 | 0 | 0 |
| 512, two runs | Adaptive hedging and retries | 1,471 | 149 | 0 |

Garage's RPCs time out after 2 s. It then answers 503, or cuts off the body as it does for a damaged block, which would
start a repair. The client now repeats a request that failed only after that time, and each reader has 4 reads in flight.
