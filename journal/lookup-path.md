# The lookup path

## Problem

A poll that returned nothing cost 0.6 to 0.8 ms, and only a tenth of a lookup's time was in kernels. The targets were 0.3 ms of CPU for the latest 50 events on one node,
0.6 ms with 12 holders, 0.2 ms for a transaction hash and 0.15 ms for a poll. Keys, quotas, fairness, snapshots and cursors had to stay the same code.

## Result

`benchmarks/lookup_cost.py` on a 32-core AMD EPYC virtual machine, in three runs that alternate with 311ec84. Each cell is the median and the range of the CPU ms per lookup, over all
serving processes, at 16 connections and with the head growing. One node has 40 million events and the cluster 20 million; both ran at the same time on separate cores. All 1,067 sampled answers were right.

| | One node: 311ec84 | Now | 12 holders: 311ec84 | Now | Target |
|---|---|---|---|---|---|
| Pool, Zipf | 2.03 (1.85-2.12) | 0.72 (0.67-0.73) | 5.4 (4.7-5.5) | 1.13 (1.09-1.21) | 0.3; 0.6 |
| Pool, uniform | 2.41 (2.36-2.82) | 0.78 (0.73-0.88) | 6.9 (6.0-7.4) | 1.23 (1.22-1.27) | 0.3; 0.6 |
| Wallet, Zipf | 2.58 (2.41-2.95) | 0.77 (0.77-0.82) | 5.7 (4.9-6.0) | 1.39 (1.34-1.40) | 0.3; 0.6 |
| Wallet, uniform among the sampled ones | 2.53 (2.42-2.70) | 0.75 (0.70-0.76) | 6.6 (5.1-7.1) | 1.43 (1.36-1.48) | 0.3; 0.6 |
| Transaction hash, Zipf | 0.94 (0.94-1.01) | 0.88 (0.88-0.89) | 1.78 (1.29-1.79) | 1.63 (1.57-1.66) | 0.2 |
| Poll of 10 blocks, Zipf | 0.76 (0.70-0.78) | 0.58 (0.57-0.61) | | | 0.15 |
| A mix, in the first 1.5 s after the page cache was evicted | 5.7 (5.0-6.8) | 1.7 (1.5-1.8) | 13.0 (12.1-13.8) | 4.2 (4.1-4.2) | |
| `/healthz` | 0.10 | 0.10 | 0.10 | 0.09 | |

**Every CPU target is missed**: pools and wallets by 2 to 2.6 times, hashes and polls by about 4. They became 2.8 to 5.6 times cheaper, polls 1.3 times, and hashes hardly at all.

The backfills took 35 and 27 s, against 38 and 35 s (one run each, all four at once). The copies were complete about 45 s later on one node, for 45 CPU seconds, and about 28 s later in the cluster, for 180.
Lookups beside a backfill were not measured.

## What each step gained

CPU ms on one node with 40 million events, Zipf keys and 16 connections. These are single runs on an overloaded machine, where a repeat differs by up to a third.

| After | Pool | Wallet | Hash | Poll |
|---|---|---|---|---|
| Nothing (the first two were not measured warm on this machine) | | | 1.2 | 0.54 |
| [Key-ordered copies](key-ordered-copies.md), with the newest blocks in memory | 1.15 | 1.19 | 0.96 | 0.55 |
| The filter and the renderer as single kernels, and leaner admission (measured together) | 0.50 | 0.60 | 0.88 | 0.38 |

- **The exact filter and the renderer** made a dozen NumPy calls each, and `dataclasses.replace` created all twelve columns of a batch. Each is now one or two kernels that decode a row at a time.
- **Building an argument's filter** hashed every event of the chain several times. Events now cache their hashes, and the selection of events is cached.
- **Admission** used three generator-based context managers and a timer for each lookup. The scheduler idled for three loop iterations between any two requests, which now share a time slice.
- **A holder** answers a search of cached pages without a task. Its gain was not measured.

## Where the rest goes

I expected aiohttp to be the floor, and planned to weigh a second HTTP stack against it. It is not: `/healthz` passes through the same server and middleware, at about a sixth of a poll's cost. So
there is one request path, on aiohttp.

The rest is flat. These are py-spy's shares of an API process, and no Python function of ours has over 3%:

| | Poll | Hash |
|---|---|---|
| Sending the response, which on loopback also runs the client's side | 16% | 9% |
| aiohttp and the event loop | 23% | |
| Keys, quotas, the scheduler and the lookup slots | 16% | |
| Parameters, the filter, the snapshot and the cursor | 16% | |
| The scan's Python: partitions, merging, batches | 9% | |
| The search of the key runs | 3% | |
| Probing the merged index, and choosing candidates | | 11% |
| Opening the segment and decoding its row group | | 15% |
| Other threads: following the commit log, readahead | 10% | 5% |

perf gives 70% of a poll to the interpreter, 21% to Linux and under 1% to kernels. Reaching 0.15 ms would take a fused path that skips those layers, and so a second
implementation of the rules that they hold. A hash also needs the segment reader, since [hashes are no keys](key-ordered-copies.md#decisions) of the copies.

Not tried: a cache of parsed queries, which helps only repeated ones; Python 3.12's eager tasks; replies in the runs' packed form, which is half as large.

## A failed holder

A holder that a hedge had overtaken was asked last for one second. So during a pause, every second another group of lookups waited for its hedge. It now stays last until it answers a probe,
which no client waits for. Lookups of one key fail over to a holder that has been serving half of that key's lookups, and a node's shards are spread over all its peers.

| 12 holders, pools and wallets at 70% of the peak: p99 in ms, three runs | 311ec84, at 294 to 331 a second | Now, at 722 to 749 a second |
|---|---|---|
| No fault | 163, 67, 141 | 21, 43, 68 |
| One holder paused | 144, 40, 132 | 33, 21, 33 |
| One holder killed | 50, 33, 37 | 21, 21, 37 |
| Refused | 9, without a fault | None |

That meets the goal of 100 ms with nothing refused, but the test is weak. The peak was that of the one API process, so the holders had cores to spare, and 311ec84 refused nothing in the faults either.
The refusals of the full-scale run came from holders without spare CPU or memory. Lookups that read the segments can still meet that.

## A second pass

One node with 20 million events, on four cores of a busy machine, in three runs that alternate with 4f4c0cae. The changes were measured together.

| CPU ms | 4f4c0cae | Now | Target |
|---|---|---|---|
| Pool, Zipf | 0.84-1.01 | 0.76-0.84 | 0.3 |
| Pool, uniform | 0.96-1.11 | 0.75-0.91 | 0.3 |
| Wallet, Zipf | 1.03-1.24 | 0.83-0.97 | 0.3 |
| Transaction hash | 1.13-1.45 | 1.11-1.18 | 0.2 |
| Poll | 0.66-0.85 | 0.65-0.66 | 0.15 |

That is 2 to 18% less at the medians, and **every target is still missed**. The cache of filters helps only keys that repeat, and this benchmark's uniform pools do.

Sampling profilers were useless on shared cores, since they charge a preemption to the `write` that caused it. So I counted bytecodes with `sys.settrace`, before the changes:

| Bytecodes of a lookup | Poll | Wallet | Change |
|---|---|---|---|
| All, with about 1,000 of following the commit log | 11,900 in 560 calls | 15,400 in 690 calls | |
| aiohttp | 1,700 | 1,700 | |
| The scheduler, slots, keys and quotas | 1,900 | 1,900 | |
| Parameters and the filter | 1,200 | 3,000 | Filters are cached by their text |
| The snapshot and its freshness | 1,000 | 1,100 | A report's age is cached until the next read of the log. `guard_reads` is a class |
| Batches and their buffers | 650 | 1,500 | One multiplication gives all addresses. A decoded batch creates its arrays on demand |
| The scan and the key runs | 1,300 | 1,400 | |

No function has over 3% of them. A bytecode costs about 55 ns here, ten times its cost in a hot loop. I attribute that to cache misses, since each function runs once in a request, but did not measure them.
A poll at 0.15 ms would have to fit in 2,700 bytecodes, of which aiohttp takes 1,700. That needs another HTTP server and the admission rules in compiled code.

On the path through the segments, perf gave the interpreter 75% of an API process and 53% of a holder, whose request takes 4,500 bytecodes. With a holder killed on that path, one run had 32 refusals of about 1,800, and a
second none. The refusals were fast, which fits the overload rule on four saturated cores, but their messages were not recorded.
