# Finding history that is pruned without an error

The [audit](audit.md) has replaced the probes of this entry.

With one endpoint, a miss is a wrong answer under default settings. It was known to happen on 5 of 30 seeds where 1 block in
300 has a log. A wider test, with a random pruning point and a range cap, found it to be far worse.

All figures are from `tests/rpc/fake_provider.py` with 60,000 blocks: 100 seeds for misses, 10 for calls.

| Missed, of 100 | 1 block in 40 | 1 in 300 | 1 in 1,000 |
|---|---|---|---|
| Before | 0 | 21 | 89 |
| Before, the whole response is `[]` if it starts in pruned blocks | 5 | 42 | 95 |
| Before, 500-block cap | 72 | 95 | 98 |
| New search, at most 5,000 headers, each of those cases | 0 | 0 | 2 to 4 |
| New search, at most 12,000 headers (chosen) | 0 | 0 | 0 |

## Causes

- A scan of 1,000 blocks that the range cap refused counted as "no logs", which ended the search. Scans now narrow.
- The density came from one window with about 3 logs, and at most 1,000 headers were read. The spacing now comes from at least
  16 blocks with logs, weighted by the gaps so that a burst does not shorten it, and 14 spacings are read.
- Fewer than 8 pruned blocks with logs above `start_block` passed. A log *below* `start_block` now settles that case, and its
  absence leads to the headers.
- Found on the way: a task's first request overlapped the blocks below `start_block`, which no probe had checked. A node pruned
  just there answered `[]` for the whole range, twice.

## The cost on an honest chain whose first half has no logs

Headers alone can't make this cheap: telling "no logs" from "1 block in 300" takes 300 headers for each factor of e in the risk.
So the fix raised the cost, and only other evidence lowers it. A bisection of `eth_getCode` finds the block in which the first
declared contract was deployed, and nothing below it can match.

| Median calls, no range cap | 1 in 40 | 1 in 300 | 1 in 1,000 |
|---|---|---|---|
| Before | 467 | 1,027 | 1,027 |
| Now, without historical state | 482 | 3,934 | 12,035 |
| Now, with it | 54 | 55 | 55 |

That proof needs two guards, each with a test:

- Nodes have answered `0x` or wrong balances for pruned state (erigontech/erigon#5274, #16100). So the batch that shows the
  contracts absent must also show the right nonce and a balance for a sender of the next block.
- History that is pruned below the deployment can still empty a range that starts there. So the widest accepted query must show
  the lowest log.

A review found a third gap (2ec6109). The probe's result serves all tasks of a chain, but it took the contracts of the one task
that ran it. A contract added by a pending definition, deployed earlier and pruned, was activated with no events. The probe now takes
the sources of every definition.

## Sparser chains, and the cost for each leader

The limit of 12,000 headers missed pruning on sparser chains, and a first log near genesis was believed without any headers.
Both are gone: the limit is 280,000. 20 seeds each, 60 blocks with logs, a random pruning point:

| Missed, of 20, at 1 block in 10,000 | No cap | 500-block cap | No unfiltered ranges |
|---|---|---|---|
| The higher limit alone | 5 | 6 | 9 |
| A spacing from fewer than 16 logs is scaled up, and evenly spread headers are read in several passes | 0 | 0 | 0 |
| Median calls then | 7,100 | 20,000 | 11,100 |

At 1 block in 1,000 and in 3,000 neither version missed. The higher limit alone failed because the probe saw no log at all, and
guessed a spacing of 1,024. No limit at all was rejected: an honest chain with a handful of logs in 40 million blocks would
never start.

| Cost on an honest chain whose first half has no logs, without historical state | Calls |
|---|---|
| 1 block in 1,000, headers only | about 12,000 |
| The same, where idle blocks keep their state root: a bisection skips them | under 80 |
| A new leader with the same sources: it checks that the lowest log is still served | under 10 |

The state root had been rejected, since block rewards change it and a constant placeholder would pass. The first only costs two
calls. The second is ruled out by requiring that the block with the lowest log changes the root.

## Rejected

- **Receipts without logs as proof of retention.** On a rollup every block has a transaction, so one call would do. But a
  provider's log index can be shorter than its receipts.
- **`gasUsed`.** It says no more than the transaction list.
- **A creation log that must precede a child's.** Without that log, the child's events look like any other contract's.
