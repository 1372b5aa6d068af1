# After a reorg, new blocks passed their second read without the honest endpoint

**Found by** an independent tester (a model). On a chain without roots, endpoint A omitted a log of every third block, the honest B trailed by 0.5 or 1.5 s, and a reorg of depth 3 came every 20 s.
Blocks of the new branch were served without the log, at `rechecked_block`, for 13 to 14 s.

**Cause.** [The second read](bug-trailing-endpoint-ignored.md) did not await an endpoint on another branch, since it may have stopped there. The wrong guess was that only such an endpoint shows one.
An endpoint that trails shows the old branch after every reorg.

**Fix.** The branch that an endpoint shows is no reason to pass without it. It is awaited like any other that lacks the block: until its head has stayed for 10 s and three blocks, or for 30 s.
A head that moves along the old branch has not stopped, so it is compared by hash. The time since it last moved also starts anew with each rollback. Before, an entry from the first wait for that block number could end the second wait at once.

The one exception has a proof. An endpoint that has itself *finalized* a block of another branch is not merely late, so it is left to the fork choice. Our own finalized block would not do: with fast finality it passes the fork while an honest node still trails.
The tag counts only if it was read before the head, and never behind a gateway, whose tag and head may come from different backends.

| Earlier version | What failed |
|---|---|
| Await an endpoint until it has shown another branch for 10 s | The 5 s of `test_returning_branch.py`. A forked endpoint with a higher head failed a test of `test_head_delays.py`, which the exception now covers |
| The same, but only while its head is below the stored tip | That test still failed, and a reorg that does not lengthen the chain was not covered |

## Why the 5 s could not stay

That test had A return to an abandoned block while B stayed where it was, and required the block at `latest` after 5 s. Take a second run in which A omits a log of that block and B follows after 8 s.
For 8 s, B gives the same answers in both, and A's are those of an honest node for a block with fewer logs. So whatever serves the block after 5 s in the first run serves a wrong one in the second.
A wait of 3 s would have passed the test, and kept the bug for every endpoint that trails by more.

The test now runs both, and a third chain at `"fetched"`. All three must roll back within 5 s, and the third must serve the block by then.
`test_lagging_endpoint_gets_no_abandoned_block_served_after_a_shorter_reorg` had the same premise in its setup. It keeps its steps at `"fetched"`, and at `"rechecked"` goes on once the new block is saved.

**Cost.** Without roots, a reorg that a stopped endpoint has missed delays the new branch once for each leader: by 10 s and three blocks, or 30 s on an idle chain. Any new block beside that endpoint already cost the same. `stall_reason` names it.

**Tests.** `test_recheck_after_reorg.py`, and `test_return_to_an_abandoned_branch_after_a_restart_is_followed_within_5_seconds`.
