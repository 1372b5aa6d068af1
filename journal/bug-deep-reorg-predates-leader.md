# A new leader served blocks that a reorg below finality had replaced

**Found by** a review of the fix for [stopped nodes](bug-stopped-node-outlasts-deep-reorg.md). A reorg goes below finality around a restart, and a second node lags.
The replaced blocks, labeled finalized, were readable until that node saw the reorg.

| Cause | Fix |
|---|---|
| Only an endpoint that was seen to leave the stored branch got the wait of 30 s. Otherwise the lagging node's next block ended the dispute | Every fork gets it |
| An endpoint with a lower head was searched for a deep fork only when it advanced | Each of its heads is searched once |
| The first poll of a lagging backend ended the previous leader's dispute | That needs 10 s of polls in which every endpoint agrees, or growth after 30 s |
| Once the tip or finality had passed the idle fork, its polls no longer kept the dispute alive. That needed no restart | They renew it until it is overruled |
| Any rollback ended the dispute, also one above the fork, as after a search that reached both backends. With the other fixes, that still showed on 3 of 18 chains | Only a rollback of all disputed blocks ends it |

**Cost.** Beside a URL with a recent fork, each new leader refuses the blocks above the fork until the first block after 30 s. Without the `finalized` tag, an older fork does so to all blocks.
After that URL is removed, a refusal lasts another 10 s.

**Open.** A lag of over 30 s, [which no rule gets right](bug-lagging-node-outvotes-shorter-reorg.md).

## An idle branch that ends at or below the finalized block

Every node that has stopped on a fork comes to look like that. So it disputed blocks only if [the leader saw a single node move there](bug-disputes-exempt-three-kinds-of-head.md).

**Failed attempt: dispute it always.** The expected failure then passes. But each leader beside a stopped node refuses finalized blocks, on an idle chain for good.
5 of 6 runs of `provider_faults.py --head` with a stopped endpoint failed, such as seed 145572113. All 6 pass without it. Both histories give the same responses if timestamps follow from the block numbers.

**Fixed where timestamps are real.** The head of a reorg is newer than blocks that it replaces, and a stopped node's head is older than each higher block.
A head that is newer than a higher, polled head of the stored branch now disputes the blocks above its fork, also behind a shared URL
(`test_unwitnessed_fork_disputes_blocks_once_if_its_head_is_newer_than_the_tip`). A minority fork that still mines gives the same responses, and costs each leader a refusal until the first block after 30 s.
An independent tester (a model) measured 32 s with blocks of 2 s, and all 68 s observed on an idle chain. That was kept, since the alternative is a wrong answer.

| Chains that served abandoned blocks, beside a node 19.5 s late | Before | After |
|---|---|---|
| Two URLs, reorg during a restart | 4 of 4 | 0 of 4 |
| One URL with two backends | 2 of 9 | 0 of 9 |

## Refusals that were not narrowed

Both are costs of the disputes. Each has a second history with the same responses, in which an answer would be wrong.

| Responses | Harmless history | Other history |
|---|---|---|
| No `finalized` tag. Endpoint 2 shares only old blocks with the stored ones. Endpoint 1 grows for 30 s | Endpoint 2 serves an old fork | A deep reorg, and endpoint 1 lags by 30 s |
| Two endpoints grow on different branches above finality | The other one is on a minority fork | The followed one is |

Timestamps don't separate the first pair, since they may follow from the block numbers. Dating a dispute from a fork's first head would end the second refusal after 30 s, but would then serve whichever branch is stored.

**Tests.** `test_lagging_node_ends_no_dispute_of_a_deep_reorg_that_predates_the_leader`, `test_rollback_above_the_fork_ends_no_dispute_of_finalized_blocks`,
`test_neither_of_two_growing_branches_is_confirmed_until_the_endpoints_agree`. The expected failures are
`test_endpoint_that_lags_by_over_30_seconds_confirms_no_abandoned_block` and `test_new_leader_disputes_blocks_beside_an_idle_branch_that_ends_below_finality`.
