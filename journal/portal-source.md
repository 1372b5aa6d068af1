# The portal as a log source

## Problem

Under a rate limit no scheduler beats the floor, and that is hours for a large chain. SQD Portal filters remotely and streams. Its filtered streams have no proof,
and no hosted portal could be reached, so the client follows spec/14-interface-binding.md and spec/07-invariants.md of subsquid/sqd-portal at b46e854, and the query
structs of subsquid/data.

## Design

**Not an endpoint of the pool.** The pool's permits, caps and probes are all about calls. A stream has none, and every failure has the same remedy: let the endpoints do it.
So the leader keeps a set of blocks that belongs to the portal, as it does for the blocks that can be copied from stored sources. A failure removes blocks from the set.
Missing blocks outside of it cause another examination, after a backoff. That one rule covers the start, a catch-up, a lagging head, a gap and an outage.

**Any disagreement rejects the portal,** although the endpoint may be the one that is wrong. A false rejection costs only time, since the endpoints' own checks then apply. The
exception is a log that only the portal has: an endpoint's query may omit logs at random, so it is asked eight times, and then its receipts.

**Tasks sample their own streams.** Samples by the leader alone use short requests, and the rows `long_streams_lack_logs` and `another_network_in_long_streams` pass all of them.

**The served ranges are stored before any task reads them,** under a key of their own. A contradiction, also one that the recheck finds after a restart or after `portal_url`
is removed, passes them to the same repair as an endpoint's omission does. A mark in the commit log would be exact, but the repair that follows clears marks.

**No `parentHash` is requested.** It would add 32 incompressible bytes to each block. The last hash of each response is verified instead, at one header call.

**System logs.** Which of them a dataset has is not published. Samples find frequent ones (`system_logs`). No sample finds a rare one, so a chain that is known to have any
does not use the portal at all. On an unknown chain a rare one is wrong until the recheck: a portal without it and an honest one differ in one block of millions.

## Measurements

The row `range-cap` of benchmarks/portal.py: 30 million blocks, 10 million events, 25 calls a second, a floor of 600 s. One run for each step, on 10 cores of a machine with a load of 70 to 100,
so the counts say more than the times.

| Step | Live after | Calls for samples | Portal requests (refused) |
|---|---|---|---|
| First version | 73 s | 1,153 | 129 (22) |
| Two samples at a task's start and one every 3 s, the range cap passed to the tasks, four discovery tasks | 65 s | 379 | 238 (127) |
| Splits only by streaming time, and the follower starts during the streams | 47 s | 246 | 107 (35) |

- I had assumed that samples are free, since the endpoint is idle. Eight at each end of every task, and one a second, used all 25 calls a second. Commits and the head then waited behind them.
- The second step made the requests worse. A task that waited out HTTP 429 looked slow, was split, and its half was refused too.
- The 64 unfinalized blocks took 12 s after the last stream had ended, at two calls each.

docs/portal.md has the final figures.

## Faults found

The campaign (`--portal --runs 40 --seed 7000`) had 36 right runs and 4 that rightly stalled on their endpoints' faults. All 12 runs of benchmarks/portal_failovers.py from seed 300 were exact after the recheck.
The scenario rows and a reading of the code found these:

- A task that the portal displaces may commit its last record first. The portal's task was then rejected, which counted as an outage of 30 s. Eight rejections are now allowed.
- A portal with wrong hashes fails only in its commits. Its progress reset the count of failures, so it would have been retried forever. Those failures are counted apart.
- The real portal recompresses its stream, and a compressor may hold back the few lines of a discovery query. I could not observe that. A silent request is therefore repeated in eighths.

## Left out

- A source with more than about 5,600 children is read by its topics. Several streams with parts of the list would download less where most such logs are of other contracts.
- The recheck waits for the end of the backfill, although the endpoints are idle during it.
- zstd, which the portal offers. gzip is its default, and the inflater is already a dependency.
