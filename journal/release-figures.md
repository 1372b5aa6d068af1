# Figures of release 0.1.0

They were measured with Garage as the store, and have not been repeated with direct replication.

## Serving on one machine

These figures are from release 0.1.0, which read its segments from a cache of Garage.

```sh
python benchmarks/serving.py --workers 15 --client-processes 6 --rate 5000 5000 5000 \
    --seconds 20 --warmup-seconds 6 --export-events 3000000 --file-events 8000000 --faults
```

This runs `chainfill cluster` with 3 nodes of 5 API processes on one otherwise idle virtual machine with 32 AMD EPYC
cores, which also runs the simulator and the clients. The store has 201 million events, the head is live, and a second
chain backfills. The figures come from one deployment with a fresh seed. A range is over three repeats.

| | Target | Measured | Met |
|---|---|---|---|
| 5,000 mixed lookups a second | p99 under 50 ms | 17 to 22 ms, none refused | Yes |
| The same, in 6 s right after the backfill | | 19 ms, none refused | |
| The same, beside the top 10 query | | 35 ms, none refused | |
| The same, with an API server and a storage node killed | No wrong answer | None in 300 sampled | Yes |
| | p99 under 200 ms on the survivors | 60 ms at their 3,330 a second, with two reorgs; clients do not fail over | Yes |
| 4,000 subscribers, block to client, 10 blocks | p99 under 1 s | 420 ms, every event exact | Yes |
| NDJSON of 7.7 million events on one connection, events a second | 500,000 | 2.2 to 2.7 million | Yes |
| The same as Arrow | 2 million | 3.0 to 3.2 million | Yes |
| `chainfill export` of 8 million swaps to NDJSON | 500,000 | 1.1 to 2.0 million | Yes |
| The same to Parquet | 2 million | 2.4 to 5.1 million | Yes |
| The same to CSV | | 1.8 to 2.2 million | |
| `chainfill export` of 100 swaps, any format | | 0.26 to 0.36 s | |

Lookups arrive in an open loop, in equal shares of five kinds. A fifth of the pools and wallets are drawn uniformly, and
the rest by activity. Each measurement has at least one reorg, and up to 300 answers are compared with the simulator.

| Lookup, in ms | p50 | p99 |
|---|---|---|
| Latest 20 events of a pool | 3.9 to 4.5 | 18 to 23 |
| Polling after a cursor | 3.3 to 3.8 | 14 to 19 |
| Latest 20 events of a wallet | 4.8 to 5.4 | 19 to 23 |
| Transaction hash, a fifth of them absent | 3.6 to 4.1 | 18 to 22 |
| History page of 100 events | 4.5 to 5.1 | 18 to 24 |
| All, without the second after a reorg | 4.1 to 4.6 | 15 to 19 |

Single requests, each on a new connection and with the client's parsing:

| Request | Rows | Median of 5, ms |
|---|---|---|
| Page 1; page 10,000 | 100 | 3.0; 3.4 |
| One large page | 10,000 | 18 |
| A time range; a wallet in unindexed data; 1,000 quiet pools | 100 | 5.2; 5.1; 12 |
| A quiet pool's whole history: pages; stream | 10,439 | 143; 141 |
| A page that ends at its budget: a pool and an event that it lacks; a comparison | 0 | 28; 168 |
| Children: by address; a page; all | 1; 100; 18,041 | 7.2; 16; 138 |
| `eth_getLogs`: a busy pool's recent blocks; those of 1,000 pools; a quiet pool's history | 536; 107; 5,219 | 6.8; 32; 126 |
| Stream of 2,000 past blocks | 288,000 | 451 |

The limits:

- **A lookup of `latest` waits while a reorg's new branch is fetched.** The slowest took 145 ms on this provider.
- **A lookup costs 1.8 to 2.0 ms of CPU**, twice the [estimated floor](api-serving.md). Most of it is
  interpreted Python, with no function above a few percent.
- **An export on one connection** is bound by the API process's event loop. Parquet is bound by the CPU of the node's readers.

## Six chains

The figures for six chains are from release 0.1.0.

```sh
python -m benchmarks.head_latency --live-chains 4 --backfill --dead-provider --reorg-count 100
```

With one chain backfilling and the provider of another silent, the other four had a p99 of 0.39 to 0.46 s for a block and 0.50 to
0.76 s for a reorg (target 1 s). The worst sample took 1.5 s, in a run in which etcd stalled once for 1.3 s. These are three seeds at commit cd7bff3, each on one 8-core
virtual machine that also ran the six simulators. The backfilling chain saved 89 to 92 million events. At commit 5514023, one
chain in one of three such runs had a reorg p99 of 0.995 s.

## Recovery

These figures are from release 0.1.0.

```sh
sudo unshare --net --mount .venv/bin/python -m benchmarks.recovery /tmp/recovery --isolate [--measure return]
.venv/bin/python -m benchmarks.recovery /tmp/refetch --measure refetch
```

Three nodes on one 8-core AMD EPYC virtual machine follow 0.25 s blocks under the [promise checker](../docs/guarantees.md#the-promise-checker)'s readers (commit cd7bff3). One node
is lost for 7 s, 5 times for each row in each of two runs. The figures are from the two surviving servers, and all 202,811 answers were right.
Probes ask every 0.1 s, so about 0.4 s and 0.1 s mean no interruption. A median is the higher of the two runs'.

| Lost node | Longest time without a new watermark: median, worst (target 5 s) | Without a head read (target 3 s) | Failed finalized reads |
|---|---|---|---|
| Leader, killed | 2.5 s, 2.7 s | 0.15 s, 0.16 s | 0 of 2,525 |
| Leader, paused | 1.8 s, 2.1 s | 0.13 s, 0.20 s | 0 of 2,490 |
| Leader, cut off | 1.8 s, 2.7 s | 0.15 s, 0.17 s | 0 of 2,480 |
| Another, killed | 0.4 s, 1.0 s | 0.14 s, 0.16 s | 0 of 2,495 |
| Another, paused | 0.7 s, 1.2 s | 0.14 s, 0.19 s | 0 of 2,495 |
| Another, cut off | 0.4 s, 0.9 s | 0.13 s, 0.18 s | 0 of 2,487 |

- Head reads continue through a failover, because a confirmation stays valid for 4 s. The slowest finalized read took 0.11 s.
- After some elections, etcd 3.4.16 holds its linearizable reads for 6 s. chainfill then reads through the Raft log, which
  adds about 1 s to the failover. A process whose calls to etcd usually take over 125 ms waits them out.
- A node with an empty disk served the head after 2.6 to 4.0 s, and had its 31 to 36 MB of segments back after 7 to 12 s (6 times).

`--measure return` injects each of the checker's 38 process and disk faults once:

| Fault | From its end until all three servers have a new block |
|---|---|
| Any pause, a full disk, flipped bits, or SIGKILL of one role on one node | 0.7 s at most |
| SIGKILL of Garage or etcd on two nodes | 0.3 s, 1.8 s |
| A node restarts, on its own, an old or an empty disk | 2.1 to 2.8 s |
| Two nodes restart, or all three | 4.3 s, 4.2 s |

On another such machine, at commit 5514023, a node's restart took up to 4.9 s, and that of all three 7.3 s.

`--measure refetch` loses nodes during a backfill of 600,000 events, and counts the events that the provider serves both before
and after that moment. "In flight" means fetched but not yet saved, on any node. One run each:

| Lost | Saved | In flight | Fetched again | Of these, already saved |
|---|---|---|---|---|
| Nothing | 190,113 | 10,657 | 233 | 0 |
| Leader, killed | 204,540 | 18,161 | 234 | 3 |
| Leader, paused | 175,141 | 19,743 | 252 | 2 |
| Another, killed | 178,194 | 33,492 | 245 | 0 |
| All, killed | 186,976 | 13,210 | 13,363 | 153 |

No saved range is scheduled again. Beyond the events in flight, a fault repeats only those that the
[proofs of completeness](../docs/providers.md) ask for, which repeat 11,000 to 14,000 in such a run anyway:

- A new leader checks that the endpoint still serves the chain's first logs: the 3 events of block 1.
- A task's first request starts just below its range, since a log there shows that the response was not cut at the front. In the table
  that is the last saved block, with 150 events. With another seed it was up to 8 blocks and 557 events. Without it a task needs more calls.
