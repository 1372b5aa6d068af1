# Figures that docs/performance.md no longer has

That page had grown to the figures of a dozen commits, and a reader could not tell which were current. It now has one set for each topic.
These are the comparisons and details that it lost. "0.1.0" below is commit 182fc0e, the first that had this version number. The release of that name is 311ec84.

## At the provider's floor

| Row | Target | Time / floor, at 981fa152 | At 311ec84 |
|---|---|---|---|
| `blocks-2000`: a cap of 2,000 blocks | 1.2 | **1.58-1.65** | 1.60-1.71 |
| `results-1000`: a cap of 1,000 results | 1.3 | **1.51-1.55** | 1.54-1.60 |
| `results-10000`, in calls | 1.2 | **1.40-1.44** | 1.43-1.46 |
| `children-180000`: 81% false positives | 1.5 | **1.88-2.25** | 2.29-2.38 |
| `blocks-10-quiet`: a cap of 10 blocks, no other contracts | 1.85 | **2.01-2.05** | 2.08-2.16 |

## Without a rate limit

| | Target | 49ddb941 | 311ec84 |
|---|---|---|---|
| Seconds | 10 | **24.0-26.2** | 27.5-28.7 |
| Thousand events per CPU-second | 750 | **488-525** | 391-466 |
| Seconds to the first commit | 2 | **3.7-4.8** | 5.0-6.4 |
| Peak resident MiB of a worker, without its uploads in shared memory | 512 | 424-432 | 419-439 |

## Lookups

| | Target | One node | At 311ec84 | 12 holders | At 311ec84 |
|---|---|---|---|---|---|
| Latest 50 of a pool, Zipf | 0.3; 0.6 | **0.72 (0.67-0.73)** | 2.03 (1.85-2.12) | **1.13 (1.09-1.21)** | 5.4 (4.7-5.5) |
| The same, uniform | 0.3; 0.6 | **0.78 (0.73-0.88)** | 2.41 (2.36-2.82) | **1.23 (1.22-1.27)** | 6.9 (6.0-7.4) |
| Latest 50 of a wallet, Zipf | 0.3; 0.6 | **0.77 (0.77-0.82)** | 2.58 (2.41-2.95) | **1.39 (1.34-1.40)** | 5.7 (4.9-6.0) |
| Transaction hash | 0.2 | **0.88 (0.88-0.89)** | 0.94 (0.94-1.01) | **1.63 (1.57-1.66)** | 1.78 (1.29-1.79) |
| Poll of 10 blocks | 0.15 | **0.58 (0.57-0.61)** | 0.76 (0.70-0.78) | | |
| A mix, from an empty page cache | | 1.7 (1.5-1.8) | 5.7 (5.0-6.8) | 4.2 (4.1-4.2) | 13.0 (12.1-13.8) |

## Streams

| Streams | Median delay | p99 (target 0.25 s) | p99 of each block's first client | API cores |
|---|---|---|---|---|
| 4,000 with polls, at 311ec84 | 0.84-1.35 s | 1.42-2.43 s | 0.90-1.13 s | 0.87-0.97 |
| 4,000 with polls, at 33658f24 | 0.45-0.50 s | 0.71-1.19 s | 0.57-1.12 s | 0.32-0.44 |
| 10,000 with `websocket_url`, at 33658f24 | 0.30-0.52 s | **0.74-1.87 s** | 0.46-1.77 s | 0.75-0.87 |

## The head

| ms | Target | adaba78d, with `websocket_url` | 311ec84, with polls |
|---|---|---|---|
| Rows: median | The minimum and 30 | **327-339** | 921-979 |
| Rows: p99 | The minimum and 100 | **396-525** | 1,492-1,524 |
| Stream: median | | 301-306 | 873-938 |

| | Target | adaba78d, with `websocket_url` | 148ba873, with polls |
|---|---|---|---|
| Seconds until all are live | 20 | 11.1, 11.8, **20.9** | 12.7-14.1 |
| Delay of a block, p99 | 0.6 s | 0.27-0.50 s | **0.80-0.86 s** |
| Cores | 3 | **3.4, 3.5, 5.0** | **3.8-4.3** |
| Longest gap of `latest` after a machine is killed | 3 s | 2.1-2.5 s, with single refusals until 7.5 s | 1.0 and 1.3 s |

## CPU, memory and size

Backfills of 40 million events, with fresh seeds and exact digests. Cells give the median and the range of three runs, and bold figures miss
their target. The [comparison](../docs/comparison.md) has cryo, Envio and Ponder.

```sh
python benchmarks/backfill.py --mode run|cluster --profile full --scale 0.02 --simulator-nodes 6 [--tls] [--executable PATH]
```

For each seed, the three commits ran in random order on one 8-core AMD EPYC virtual machine, which also ran the simulator.

| | Target | 26a4eea | 0.1.0 | 2a20804, the first that worked |
|---|---|---|---|---|
| `run`: thousand events per CPU-second, all processes | 900 | **706 (663-749)** | 564 (432-577) | 363 (355-382) |
| The same over TLS with gzip | 1.5 times 0.1.0 | **392 (383-501)** | 390 (390-393) | 346 (307-352) |
| `cluster` | 600 | **498 (489-514)** | 203 (200-240) | 92 (91-104) |
| `run`: seconds to the first commit | 1.5 | **3.62 (2.69-3.74)** | 3.52 (2.25-3.90) | 3.07 (2.86-4.41) |
| Peak MiB of a worker, in all nine runs | 512 | 374-423 | 346-425 | 600-927 |
| Bytes an event and replica, indexes included, likewise | 60 | 54-57 | 55-57 | 64-98 |

With the simulator on other cores of an idle 32-core machine (`--cores 0-7 --simulator-cores 8-23 --simulator-nodes 12`), in alternating runs:

| `run` | Target | 26a4eea | 0.1.0 |
|---|---|---|---|
| Thousand events per CPU-second | 900 | **822 (726-840)** | 665 (524-691) |
| The same over TLS with gzip | 1.5 times 0.1.0 | **489 (476-523)** | 418 (418-427) |
| Seconds to an indexed lookup at the head | | 14.0 (12.2-15.4) | 13.4 (13.0-15.0) |
| Seconds to the first commit, in all six runs | 1.5 | **3.49 (2.26-4.72)** | 1.94 (1.84-1.96) |
| Peak MiB of a worker, likewise | 512 | 369-432 | 363-401 |

A worker takes about 1,150 ns an event, of which about 500 are in the interpreter. Inflating gzip adds 650.
[journal/worker-interpreter-time.md](worker-interpreter-time.md) has each stage and its roofline. The first commit waits for 0.9 s of
imports, and then for the admission of the endpoint, the first discovery task and the tests of two filters, in a row. One call in a hundred
takes the simulated provider about a second.

`python benchmarks/kernels.py` times single steps. Parsing takes 112 to 118 ns a log (target 150). Matching against 180,000 children and
copying the matches takes **60 to 64** (target 40), so the command exits with 1.

## Serving at full scale

These runs precede the key-ordered copies. The `full` store of 2.02 billion events, with the head live and a reorg about every minute. 4,000 keys send an open loop of the
five kinds of lookup, with pools, wallets and hashes drawn afresh from the whole history.

```sh
python benchmarks/api_keys.py DATA_DIRECTORY    # on a node; all need the same CHAINFILL_SECRET
python benchmarks/lookup_load.py send FILE --api URL... --simulator URL --rate 5000 --seconds 140 --start-time UNIX    # on two clients
python benchmarks/lookup_load.py report FILE... --interval 30 89
```

Each column is one run on 39 virtual machines with 200 cores, clients included. API machines have 8 cores, and storage machines 4 cores and 16 GiB.
The storage machines also run the workers and their simulators. Traffic goes through tunnels that use the machines' cores, and the machines differ in
speed by up to a factor of 2. **The rate is sustained, but the latency and failover targets are missed.**

| | Target | 12 API, 22 storage (1ffb5d3) | 10 API, 24 storage (de4f446) |
|---|---|---|---|
| 10,000 a second for 59 s: p50, p99, refused | 20 ms, 100 ms, none | 23 ms, 167 ms, 8 of 590,000 | 21 ms, 229 ms, 985 |
| A storage machine paused for 15 s: p99 of the worst 10 s, refused in 30 s | 250 ms, none | 1,036 ms, 6.2% | 161 ms, 7 of 300,000 |
| A storage machine killed: the same, in 21 s with a reorg | 250 ms, none | 1,002 ms, 5.1% | 514 ms, 0.1% |
| 5,000 a second while another chain backfills: p99, refused | 200 ms | 550 ms, 0.3% | 334 ms, 0.1% |
| The first 30 s at 10,000 a second, from empty page caches | | 37% refused, no timeout | 45% refused, 0.5% timed out |
| An absent hash on a server without a merged index: first, then three more | | 0.83 s, 0.47 to 0.65 s | 0.77 s, 0.51 to 0.56 s |
| Sampled answers equal to the ground truth | All | 460 of 460 | 460 of 460 |

- **A lookup costs about 4 ms of CPU on the API server and 3 to 4 ms on its five or six holders.** Most seconds have a p99 of 100 to 130 ms.
- **A lookup of `latest` waits while a reorg's new branch is fetched.** That and the queue behind it raise the p99 to 0.4 to 1 s, for about two seconds.
- **Failover reads cold copies.** In the run with 22 machines, the failed one's peers ran out of CPU. At 7,000 a second the same pause still had 5% refused,
  and the kill 2 of 126,000, with a p99 of 233 ms. See the [journal](scans-on-holders.md#the-full-store).

## SQL

`python benchmarks/aggregates.py` measures the CPU time of all processes on 40 million events, and checks each result. These three runs alternated with 311ec84 on 6 cores of an overloaded machine.
The [comparison](../docs/comparison.md) has PostgreSQL and ClickHouse.

| | Target | Measured | At 311ec84 |
|---|---|---|---|
| The top ten pools by volume | 2.0 s | **4.0, 5.4, 5.0 s** | 13.8, 9.4, 15.0 s |
| A small pool's daily volume | 15 ms | **15.1, 23, 26 ms** | 212, 139, 223 ms |

Of 14 other queries, eleven took about half the time, two five sixths, and one the same. The figures below precede those gains.

`python benchmarks/sql_queries.py --api-url URL --simulator-url URL` runs each query three times, and checks every result against the
simulator. These are on 2.02 billion events with 22 storage machines of 4 virtual cores, at commit 1ffb5d3.

| Query | Target | Measured | Met |
|---|---|---|---|
| The latest ten swaps | 0.3 s | 0.14 to 0.16 s; 2.0 s as the cluster's first scan | Yes, after the first |
| Daily volume of the median pool; of the tenth (3.8 million swaps) | 2 s | 1.2 to 1.3 s; 1.7 to 1.8 s | Yes |
| The same, of the busiest pool (30 million swaps) | 2 s | 2.1 to 2.8 s | No |
| The top ten pools by volume | 10 s | 12.0 to 13.3 s | No |

The top ten are bound by the CPU of the storage machines, and wait for the slowest of them.

On 499 million events with 6 such machines and one API machine of 8 cores, at commits de4f446 to 6a5e4fd:

| | Measured |
|---|---|
| `SELECT 1`; `chainfill sql` for ten rows | 12 ms; 0.7 s |
| The top ten pools; the same right after a restart | 10.6 to 13.0 s; up to 18.6 s |
| The same, with a storage machine paused or killed during the query | 14 to 23 s, with the same rows |
| `chainfill export --sql` of the daily volume per pool, sorted: 3.8 million rows | 20 s |
| 10 million swaps with four columns, as Parquet, CSV and NDJSON | 18 s, 26 s and 63 s |
| A join of all swaps of one source with their pools | Exceeds the limit of 30 s |

`python benchmarks/sql_arithmetic.py --api-url URL --dsn DSN` times [exact arithmetic](../docs/sql.md#256-bit-integers) beside the PostgreSQL copy, and compares the results.
These are medians of five runs over 593,420 swaps, with 4 threads each, on a shared machine.

| Sum of | chainfill | PostgreSQL 15 |
|---|---|---|
| `amount0`; `amount0 * -1`; `amount0 * tick` | 0.20 s; 0.18 s; 0.20 s | 0.13 s; 0.13 s; 0.14 s |
| `amount0 % 1000003` | 0.28 s | 0.14 s |
| `amount0 * sqrtPriceX96`, which is beyond 127 bits | 0.52 s | 0.14 s |

## PostgreSQL

The sink's initial load of 5 million Uniswap V2 events, at commit 1df94d7. The API, the sink and PostgreSQL 15 share 8 cores of an AMD EPYC
virtual machine. Row counts equal the ground truth. The host was contended in the first run.

```sh
taskset -c 0-7 python -m benchmarks.sink --scale 0.5 --set 'chain.factories=["v2"]'
python benchmarks/peers envio=0.05
```

| | Target | Three runs |
|---|---|---|
| Rows a second | | 95,000; 192,000; 179,000 |
| Share of the rate of a plain `COPY` on one connection, with the same primary key | 80% | 87%; 108%; 129% |
| Times Envio's rate on that machine | 5 | **4.9**; 7.0; 6.5 |

Envio's time includes its fetching and its start, on 1 million events; the sink's excludes the backfill. On a faster machine and
[2 million events](../docs/comparison.md), Envio reached 53,000 a second. The largest table sets the sink's time, since it loads on one connection.

## Abusive keys and overload

Measured on separate machines, whose network is a tunnel that uses their cores. Sampled answers matched the ground truth in every
run. On each API machine, the abusive keys send ten unindexed scans a second, run two large joins, and download 16 exports at 60 KB/s.

```sh
python benchmarks/api_keys.py DATA_DIRECTORY    # on a node; both need the same CHAINFILL_SECRET
python benchmarks/admission.py --api-url URL --simulator-url URL --first-rate RATE
```

| Three runs each | 2 billion events | 20 million events |
|---|---|---|
| API and storage machines | 12 of 8 cores, 22 of 4 | 1 of 2 cores with one process, 3 of 1 |
| Commit | 1ffb5d3 | d679e33; overload a1b62ed |
| A key's lookups, alone: p99 | 189, 36, 36 ms | 56, 54, 41 ms |
| The same beside the abusive keys, none refused | 65, 57, 82 ms | 235, 152, 130 ms |
| `SELECT 1`, alone: p99 | 150, 30, 29 ms | 87, 54, 51 ms |
| The same beside them | 143, 137, 123 ms | 152, 149, 121 ms |
| Goodput of 4,000 keys at five times the peak | 85, 65, 100%, on two of the API machines | 79, 70, 80% |
| Its refusals: p50 | 620, 18,000, 41 ms | 19, 20, 19 ms |
| Its requests without a response | 0.7, 12, 0% | None |

In the first two large runs, requests queued for seconds. It is not known whether that was in the single client machine or in
the servers' networks.

A cold store refuses: with evicted segments, disks of 300 IOPS and 1,000 lookups a second, the small cluster answered 62 a second and
refused the rest at a p50 of 9 ms and a p99 of 3.2 s. None timed out (one run, d679e33).

## Memory at the head

`python -m benchmarks.memory` follows 100,000 blocks while clients read. It fails if a process exceeds 512 MiB, or grows by more than
5% and 8 MiB from the third quarter to the fourth. Exports, large SQL queries and full caches need more. One run on the four machines
of the small cluster, at 4a4a8ee, had 5.4 million events and about 300 reorgs. For the largest process of each role:

| MiB | Peak resident | Private, by quarter |
|---|---|---|
| API | 222 | 164, 173, 187, 192 |
| Coordinator | 150 | 124, 125, 126, 126 |
| Worker | 182 | 138, 145, 148, 150 |
| Storage | 145 | 113, 114, 130, 132 |
| Lookup | 153 | 109, 113, 117, 119 |
| Reader | 293 | 150, 164, 164, 164 |
| etcd | 92 | 47, 48, 53, 56 |

## Many workers and six chains

| | Target | Measured |
|---|---|---|
| 150 workers under one rate limit (d0310bc): time over the floor | 1.2 | **1.42**, with 1.29 times the calls |
| The same: calls refused, those with too many results included | 2% | **3.2%** |
| 1,000 **simulated** workers, and the metadata of 21 billion events and 2 million children (1ffb5d3): the leader's CPU | Half a core | **0.73** at 4,600 calls a second |
| The same: etcd's database | Within its 4 GiB quota | 81 MiB |
| The same: failover to the next commit; cold load of the state; the leader's memory | | 2.5 s; 1.8 s; 897 MiB |

```sh
python benchmarks/backfill.py --mode run --workers 150 --profile full --scale 0.01 \
    --set provider.max_results=2000 --set provider.requests_per_second=160
python benchmarks/coordinator.py --calls-per-second 5000
```

Each is one run on 8 cores of a shared 32-core machine, beside the simulator or etcd and the simulated workers. The leader also logged
its tasks four times a second. In two more runs of the second command the machine was overloaded: the leader served 1,200 and 1,300
calls a second, one failover took 19 s, and during the other etcd did not answer for 3 s, which ended the benchmark.

`benchmarks/recovery.py` times node losses. It, the subscribers, the exports and six chains at once were last measured
at [release 0.1.0](release-figures.md).

## Full scale, at 5032bad

A run without faults takes 4 s to elect a leader, 7 s more to reach the steady rate, 32 s at that rate, 1 s for the last tasks and
1.3 s for the lookup. At that rate a machine spends 2.6 cores on workers, 1.7 on its simulator, 0.6 on storage and 1.1 on tunnels and the rest, and the leader 0.9 of a core.

A second run with faults, with the faster failover of commit 95e0e84, had saved all but the stalled range after 54 s. It was not verified.

## Segments and their lookups, before the key-ordered copies

One core of a shared AMD EPYC virtual machine that was under other load, on the simulator's `full` profile.

`python benchmarks/segment_format.py`, six seeds:

| | |
|---|---|
| Encode, index and checksum | 184 to 369 ns per log |
| Verify and decode | 90 to 147 ns per log |
| Size with indexes, in segments of 262,144 rows, estimated from 40 chunks of the chain | 58.9 to 60.6 bytes per log |

Of 58.8 bytes, log data takes 22.9, transaction hashes 14.8, the dictionary 6.6, references to it 7.1, the
index 3.5 and block hashes 1.3. Hashes cannot be compressed, so sparse chains cost more: 56 bytes on the
`dense` profile and 97 on `sparse`. Smaller segments do too, since they repeat more of the dictionary.

`python benchmarks/lookups.py DIRECTORY --events 80000000`: 499 segments on a local disk, pages of 100
events, without HTTP. Merging the indexes took 63 ns of CPU per event.

| Lookup | p50, ms | p99, ms |
|---|---|---|
| Latest events | 0.14 | 1.4 |
| A page anywhere in history | 0.36 | 1.2 |
| Transaction hash | 0.18 | 1.3 |
| Missing transaction hash | 0.06 | 0.37 |
| Polling a pool | 0.11 | 1.6 |
| Pool, drawn by activity | 1.0 | 3.7 |
| Pool, drawn uniformly from the active ones | 1.9 | 4.5 |
| Wallet, drawn by activity | 2.4 | 13 |
| Wallet in an argument that the ABI does not index | 5.6 | 24 |
| Rare event | 2.8 | 3.6 |
| Pool and event, where 5 of 500 pages ended at the budget | 4.3 | 30 |

A full scan decodes 6.8 million rows per CPU-second.

## Queries against databases, with 311ec84

| | chainfill | chainfill 311ec84 | PostgreSQL 17.10 | ClickHouse 26.12 (chdb) |
|---|---:|---:|---:|---:|
| Latest 50 events of a pool, drawn uniformly | 0.50 (0.42-0.58) | 3.5 (3.1-4.1) | **0.23** (0.19-0.24) | 7.4 (7.4-8.8) |
| The same, drawn by activity | 0.53 (0.53-0.65) | 2.6 (2.1-3.6) | **0.24** (0.22-0.28) | 10 (7.8-11) |
| Transaction hash | 0.80 (0.68-0.87) | 1.1 (1.0-1.2) | **0.11** (0.09-0.12) | 5.6 (5.1-5.7) |
| Daily volume of a pool, drawn uniformly | 23 (15-26) | 212 (139-223) | **0.21** (0.18-0.25) | 7.9 (7.6-8.4) |
| The same, drawn by activity | 236 (231-363) | 404 (360-534) | 31 (21-41) | **12** (11-16) |
| Top ten pools by volume | 5,040 (3,990-5,440) | 13,800 (9,440-15,000) | 20,400 (19,600-21,400) | **1,560** (1,530-1,680) |

Of 14 other queries, 11 took about half the time of 311ec84. Those on the table `events` and on the busiest pool gained about a sixth, and the latest ten swaps nothing.
