# Snapshots, cursors and the stream

## Problem

Pages, exports, the stream, `eth_getLogs` and SQL must all refuse an incomplete range and never mix branches. Five
copies of that logic would drift, so `query/snapshots.py` has two steps that all of them use: pin a range to a
snapshot, and confirm a block as the last await before sending. With the second step replaced by a no-op, the three
tests in which a reorg overtakes a read fail.

## `latest`

| Option | Result |
|---|---|
| The newest reported head, waiting for the watermark | A head is reported before its logs are committed, so every lookup would wait at every block. Not built |
| The watermark while it is "near" the head | That is "as far as we got", which `latest` must not mean |
| **The newest fresh report that the watermark has reached** | No wait at a new block, and still a head of the last 5 seconds |

After a reorg no such report exists until the new branch is fetched, so lookups wait. That took about 110 ms in most
benchmark runs and 570 ms in one, and it sets the p99 of a short run (see [api-serving.md](api-serving.md)).

A read that a reorg overtakes starts again. At first it kept its original deadline, and 19 of 9,549 cold lookups were
refused as `incomplete_range` because their slow first attempt had used it up. Each attempt now has its own timeout.

## Cursors

- A cursor pins `to_block`, so that the pages of one query form one range. Following the chain is a second cursor,
  `poll_cursor`. One unpinned cursor for both would never let a client say which range it has.
- It carries the highest block covered, not the range's end. A reorg above an ascending reader's position then costs
  it nothing. Exports use the same rule to continue on the new branch: otherwise a shallow reorg in the first seconds
  would abort a long export to `latest` at its very end.
- **Wrong at first:** the 409 told the client to ask again with `from_block` and no cursor. A second, deeper reorg
  between the two requests would go unnoticed, and the client would keep abandoned events. The 409 now has a
  `resume_cursor` with the current epoch.
- A config switch keeps a cursor valid if the fingerprints of the sources that it reads are unchanged. Otherwise a
  server that has seen the old definition finishes the range under it, and a restarted one refuses.

## The stream

A hub that pushes to per-subscriber queues needs a handover from history to live, and a buffer limit. Instead each
subscriber is a cursor in one loop, and the socket is its only buffer. Subscribers at the head share one read per
block, and those with equal filters share the rendering. 4,000 subscribers with about 1,000 filters cost 0.5-0.7
cores, and the fan-out added 60-130 ms to the p99 of the first delivery (315-390 ms, mostly the follower's polling).

## `eth_getLogs` coverage

The rule is "what a node would return, or an error". Three tempting shortcuts break it:

- No `topics[0]`: a contract can emit events that its ABI file does not list.
- `fromBlock` below a child's creation: a factory can announce a contract that has emitted before.
- `addresses = "*"` with ERC-20 `Transfer`: a node also returns ERC-721 transfers, which have a fourth topic.

All three are errors that name what to change, although `fromBlock: 0` on a pool is a common request.

A body of 100,000 `[` crashed the test process inside the JSON decoder, which relies on Python's recursion limit; one
of web3.py's dependencies raises that limit. The route now counts brackets before it decodes.
