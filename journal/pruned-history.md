# Finding history that is pruned without an error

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

## Rejected

- **Receipts without logs as proof of retention.** On a rollup every block has a transaction, so one call would do. But a
  provider's log index can be shorter than its receipts.
- **An unchanged `stateRoot` as proof of no transactions.** Block rewards and system calls change it in every block, and a
  constant placeholder would pass.
- **`gasUsed`.** It says no more than the transaction list.
- **A creation log that must precede a child's.** Without that log, the child's events look like any other contract's.
