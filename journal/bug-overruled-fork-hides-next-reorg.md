# An overruled fork hid its endpoint's next reorg below finality

**Found by** an independent tester (a model). The second of two URLs was on a minority fork for 60 s. Then the first stopped, and the second showed a longer branch
with another fork point, 18 blocks deep. `latest` had the abandoned blocks for 30 to 32 s on 4 of 4 chains, and on 0 of 3 without the earlier fork. So it had if the minority fork itself won.

**Cause.** `DeepConflicts` kept one conflict for each endpoint, and once growth of the stored branch had overruled it, nothing renewed it.

**Fix.**

- Another ancestor starts another conflict, unless a probe still finds the head of the earlier fork. The ancestor alone is no evidence: a search that reaches two backends finds another one each time.
- An overruled fork disputes its blocks again once it shows two new heads while the stored branch shows none. The next block of the stored branch ends that.
  At first that needed an answered poll of the stored branch. Another tester (a model) took that endpoint down, and got abandoned finalized events for 14 to 29 s. It is now under 4 s.

| Last abandoned answer after the first poll of the new branch, of 2 and 4 chains | Before | After |
|---|---|---|
| Another fork point | 33 s | 1.4 s |
| The overruled fork wins, with blocks of 2 s | 34 s | 5.4 s |

**Cost.** Up to 32 probes when an ancestor changes. Beside a fork that mines faster than the chain, the blocks above the fork point are refused for a part of each block interval.

**What remains.** After one new block of the fork, the responses are those of a minority fork that mines between two blocks of a healthy chain. A refusal there is the bug of the
[slow minority fork](bug-slow-fork-refuses-finalized-blocks.md), whose test demands an answer. A fork can also win without a new block, or beside a node that lags. Only a refusal for as long as any endpoint shows a fork
is never wrong, and then one forked URL ends all reads.

**Tests.** `test_overruled_forks.py`.
