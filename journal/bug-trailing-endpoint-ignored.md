# A new block that was known to be wrong was served as rechecked

**Found by** an independent tester (a model). On a chain without roots, endpoint A omitted a log of a new block, and the honest B showed each block 1.5 or 2.5 s later. The block was served without the log, at `rechecked_block`.

**Causes.** Each of four steps took a missing answer for agreement:

1. The second read passed a window at once if an endpoint lacked its last block, failed, or took 2 s longer than another.
2. A difference was dropped after a further read that may have left out the endpoint that had shown it. This one was found by the new row with a slow endpoint, after the other three were fixed.
3. The worker that settled the mark did not ask an endpoint whose head trailed, and removed the mark although an endpoint was absent.
4. After two marks of that block number, committed or not and on any branch, the block passed.

**Fix.** `head/recheck_queries.py` passes only the blocks for which every awaited endpoint has answered. Beside other endpoints, only a proof or a worker removes a difference.
A worker leaves a marked block unchanged only with a proof, or once every endpoint that has the block has answered. The mark is in the commit log, so that holds across a failover. Marks are counted by block hash.

## For how long an endpoint is awaited

| Option | Why not |
|---|---|
| For ever | One stopped node would end all reads |
| While it has the last block that passed | An endpoint that was left behind once is never awaited again, since a block passes within milliseconds |
| 30 s for each block | A stopped node would delay every block by 30 s |

So an endpoint is not awaited while its polls fail or hang, while it shows another branch, or once it has left a block unanswered for 30 s. It is awaited again when it answers the third read of a block, 10 to 15 s after the second.
A first version gave each call 30 s instead of each block, and held the watermark for 66 s beside hanging queries.
Awaiting an endpoint on another branch was tried too. It refused `latest` for 30 s after each reorg that a stopped node had missed. That cost was [accepted later](bug-reorg-skips-second-read.md).

The second read starts when the block is committed, instead of 1 to 1.5 s later. A block stays due in the commit log until a third read, 10 s later, so a crash does not lose that read, as it did while only the leader's memory had it.
The third reads run in a task of their own and share their queries, so they delay no new block. A failed round is repeated after 0.25 to 2 s instead of 5 s.
A block that has waited for 3 s has a `stall_reason` that names the endpoint, also while the watermark follows that one.

## What a second tester found

An independent tester (a model) broke the first version in five ways, all without roots:

| Find | Cause | Fix |
|---|---|---|
| `latest` was refused in 40 to 70% of reads at 0.9 s of latency | The header that showed the endpoint to have the block took a round trip before the query | It shares the query's batch. An endpoint whose poll has shown the block needs no request before that |
| The `[]` of a lagging backend counted as its endpoint's read | Those were two requests | The same anchor. A response with fewer logs also makes the block wait for all routes of each endpoint |
| A false log, or a wrong index, passed beside an honest endpoint | Only further logs counted as a difference | The leader applies the workers' rules to fewer logs (`head/recheck_settlement.py`), and marks a block with other indexes, unless the endpoint has a numbering of its own |
| A block above one endpoint's result cap held the watermark for 30 s | Its query was repeated until the deadline | That endpoint's receipts are read |
| 2 s of HTTP 503 ended the wait for the honest endpoint | One failed poll made it count as down | It is awaited until it has shown no head for 6.5 s, and `assurance_warning` then names it |

The new timing exposed one more: an endpoint that failed right after it had shown a log was left out of the repair task, so the worker did not miss it. The task now says that one is excluded.

The second read still costs a round trip. With 2 s blocks and `timeout=0`, `latest` was refused in 0 of 78 reads at 0.9 s of latency, 5 of 79 at 1.0 s, 66 of 79 at 1.5 s, and 71 of 79 beside an endpoint limited to 3 calls a second (one run each).
Sending it together with the first read would avoid that, but a sole endpoint's two answers would then show the same moment. It now [follows the first by 100 ms](early-second-read.md).

**Cost.** Without roots, the watermark follows the slowest endpoint that is within 30 s. `latest` is refused while that one trails by more than about 4 s. An endpoint whose queries fail holds the watermark once for 30 s.
One that stops does so for 10 s and three blocks: with 30 s, an earlier tester's case of a stopped endpoint failed again.
A marked block whose witness stays down is refused until it returns or is removed.

**Tests.** The rows `late_evidence/new_log_is_omitted_beside_an_honest_endpoint_that_*` and `late_evidence/second_read_goes_on_beside_an_endpoint_that_*`.
