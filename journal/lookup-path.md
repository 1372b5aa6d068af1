# The lookup path

## Problem

A poll that returned nothing cost 0.6 to 0.8 ms, and only a tenth of a lookup's time was in kernels. The targets were 0.3 ms of CPU for the latest 50 events on one node,
0.6 ms with 12 holders, 0.2 ms for a transaction hash and 0.15 ms for a poll. Keys, quotas, fairness, snapshots and cursors had to stay the same code.

## Result

RESULTS

## What each step gained

CPU ms on one node with 40 million events, Zipf keys and 16 connections. These are single runs on an overloaded machine, where a repeat differs by up to a third.

| After | Pool | Wallet | Hash | Poll |
|---|---|---|---|---|
| Nothing: [earlier measurements](scans-on-holders.md) had 2 to 3 ms for the first two | | | 1.2 | 0.54 |
| [Key-ordered copies](key-ordered-copies.md), with the newest blocks in memory | 1.15 | 1.19 | 0.96 | 0.55 |
| The filter and the renderer as single kernels, and leaner admission (measured together) | 0.50 | 0.60 | 0.88 | 0.38 |

- **The exact filter and the renderer** made a dozen NumPy calls each, and `dataclasses.replace` created all twelve columns of a batch. Each is now one or two kernels that decode a row at a time.
- **Building an argument's filter** hashed every event of the chain several times. Events now cache their hashes, and the selection of events is cached.
- **Admission** used three generator-based context managers and a timer for each lookup. The scheduler idled for three loop iterations between any two requests, which now share a time slice.
- **A holder** answers a search of cached pages without a task. Its gain was below the noise.

## Where the rest goes

I expected aiohttp to be the floor, and planned to weigh a second HTTP stack against it. It is not: `/healthz` passes through the same server and middleware, at about a fifth of a poll's cost. So
there is one request path, on aiohttp.

The rest is flat. These are py-spy's shares of an API process, and no Python function of ours has over 2%:

| | Poll | Hash |
|---|---|---|
| Sending the response, which on loopback also runs the client's side | 16% | 9% |
| aiohttp and the event loop | 22% | about 15% |
| Keys, quotas, the scheduler and the lookup slots | 16% | |
| Parameters, the filter, the snapshot and the cursor | 14% | |
| The scan's Python: partitions, merging, batches | 11% | |
| The search of the key runs | 3% | |
| Probing the merged index, and choosing candidates | | 13% |
| Opening the segment and decoding its row group | | 15% |
| Other threads: following the commit log, readahead | 10% | 5% |

A poll runs about 150 Python functions, each of which finds its code and data out of the CPU's cache. Reaching 0.15 ms would take a fused path that skips those layers, and so a second
implementation of the rules that they hold. A hash also needs the segment reader, since [hashes are no keys](key-ordered-copies.md#decisions) of the copies.

Not tried: a cache of parsed queries, which helps only repeated ones; Python 3.12's eager tasks; replies in the runs' packed form, which is half as large.

## A failed holder

A holder that a hedge had overtaken was asked last for one second. So during a pause, every second another group of lookups waited for its hedge. It now stays last until it answers a probe,
which no client waits for. Lookups of one key fail over to a holder that has been serving half of that key's lookups, and a node's shards are spread over all its peers.
