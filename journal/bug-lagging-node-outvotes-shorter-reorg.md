# A lagging or stopped node got abandoned blocks served after a shorter reorg

**Found by** an independent tester (a model), in three forms: a [lagging backend](bug-lagging-backend-extends-abandoned-branch.md), a stopped backend at 0.4 s of latency,
and a [lagging second endpoint](bug-late-endpoint-overtakes-shorter-reorg.md) where timestamps follow from block numbers. `latest` had abandoned events for up to 13 s.

**Causes.** Several rules took growth or height as proof of a branch, and a lagging node grows along abandoned blocks. The follower also saw only some of the heads: none from
the search for skipped blocks or the wait for logs, and none of a poll that still waited for its logs or its chain id.

**Fix.** One more condition for a confirmation, which decides no rollback (`head/branch_disputes.py`). Each response to `latest` of the head's client is recorded on arrival.
A head on another branch disputes the tip until one of these holds:

| End of the dispute | Why |
|---|---|
| Its node has left it. Behind a URL with evidence of several backends: no response for 10 s, and then none of 32 probes, shows it | Nothing conflicts any more |
| The stored branch shows a new block over 30 s later | A node that lags by less would have seen the reorg |
| An endpoint was seen to leave its branch for the stored one, with no backend below the fork, and nothing suggests a return. Behind a URL with several backends, none has shown it since | The order of the branches is known |

A rollback that was never confirmed can be undone without a further block.

**Wrong guesses.** After the heads A, B, A of one URL, B at first counted as left, as on a single node. That is also how a stopped backend first shows, and 2 of 20 chains
still served abandoned events. A head above the tip seemed to need no check, until an overloaded run showed a lagging endpoint that confirmed while the other's poll waited for logs.
The last row at first covered a URL's stopped backend too. But a lagging backend that first shows with a longer abandoned branch gives the same responses.

That fix missed the heads that [only a worker sees](bug-worker-head-never-reaches-follower.md).

**Cost.** Beside a node that has stopped on a fork, `latest` is refused until the first block after 30 s, unless the last row applies. That repeats in each term until the fork is
below finality. While two branches both grow, it is refused until then. Beside a lagging backend, a reorg can refuse it for the lag plus 10 s. Ten tests expected a confirmation
one block after such a conflict, from the same responses as in this bug. They now expect it after 30 s.

**What no indexer gets right.** Let node X stay at head `x`, while node Y grows along another branch for a time T.

- History 1: the chain is idle at `x`. Y lags by more than T, and replays a branch that was abandoned for `x`.
- History 2: X has stopped, and the chain has reorganized from `x` to Y's branch.

Both nodes answer every call the same in both, timestamps included where those follow from the numbers. History 1 forbids serving Y's blocks, and history 2 demands it at some time.
So each rule that ever serves them is wrong for some lag. This one is wrong for a lag above 30 s.

**Tests.** `test_abandoned_branch_that_grows_above_an_idle_one_is_not_confirmed`,
`test_lagging_node_confirms_nothing_above_an_idle_shorter_branch`, `test_head_that_only_a_search_has_shown_disputes_the_branch_of_a_stopped_backend`,
`test_rare_interleaving_confirms_no_abandoned_block_after_a_shorter_reorg`, `test_lagging_endpoint_gets_no_abandoned_block_served_after_a_shorter_reorg`,
`test_stopped_endpoint_confirms_nothing_while_the_poll_of_a_longer_reorg_hangs`.
