# Bounding the audit's cost without missing pruning

**Problem.** The first audit read random headers wherever a contract was absent from a sample. Honest sparse factory chains paid a median
of 280 calls, against a budget of 50 plus 3%. It still missed a pruned factory (campaign seed 664000165), and pruning with a log in 1 of
15,000 blocks. Its 25 serial round trips delayed the first commit.

## Why headers can't meet the budget

Take two nodes that answer every call alike, except for the headers and receipts of k of n old blocks: one has pruned logs there, and the
other has an idle chain. An audit that reads m of those blocks tells them apart with a probability of at most mk/n. With 50 calls and
1 log in 15,000 blocks, that is 0.3%. So either other responses differ, or the honest node pays as much as the pruned one.

## Responses that do differ

| Evidence | Calls | Limit |
|---|---|---|
| A skipped log index in an unfiltered window | None; one window tests about 500 logs | Needs a served log later in the same block |
| State roots at both ends of a gap, then a bisection | 2, and log2 of the gap | Block rewards and system calls change the root in empty blocks |
| The nonce of the first served log's transaction | 1 | It also counts transactions without logs, so it only justifies a search |
| No code just before the first log, with a nonzero balance as a control | 2 or more | Needs old state |
| A creation event that names the contract | None | Only for children |

The search has a fixed budget, and exceeds it only below an abrupt onset that none of these explains. A node that gives no nonce is
searched if the logs are at most 256 blocks apart. Holding the budget there too was tried: two mock nodes then lost 66% of their events.

| | Before | After |
|---|---|---|
| History audit of an honest simulated chain | Median 280 calls, up to 1,165 | 24 to 36; over 60 on 1 of 41 chains |
| Pruning at 1 log in 15,000 blocks, or with two logs, without state roots | 0 of 8 found | 8 of 8 |
| Serial round trips, history and first shape | About 25 | 7 to 9, counted from the code |

## What failed

- **The missed factory** had nothing to do with sample sizes. Its logs shared their transactions with served ones, and a block counted as
  incomplete only if a whole transaction had no logs.
- **Ranking late contracts by blocks.** After a step in the density, every contract looked late: 13 of 41 honest chains paid for a search.
  The logs of the older contracts are now the measure of exposure.
- **Searching below each child's onset.** Under a range cap the creation is rarely in a window. A child whose creation is unknown is
  searched only if it has a tenth of the chain's logs.
- **Auditing no gap without credit.** A hole of 20% of the history passed. Gaps of 4% are always audited.
- **Counting a scan's address-listed route as a sample.** It shares the scan's topics, so a fault of long topic lists passed (seed 124713339).
- **Enlarging lists 4 times.** One backfill audited 16 shapes. Lists now grow 32 times, and a filter with one value is audited at one width only.

Fetching during the history audit was not built. The proofs need its reference logs and the chain's first block.
