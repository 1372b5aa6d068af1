# A chain whose only endpoint hung on `eth_getLogs` was `backfilling`

**Found by** an independent tester (a model). Headers were still answered. The watermark stood still for 380 s, but the state alternated between `stalled` and `backfilling`,
and then stayed `backfilling` without a reason. So `ChainfillChainStalled` did not fire.

**Cause.** The head follower hands the blocks to a worker, whose task runs one probe or check after another. Each times out and is skipped, so none reports a lasting failure.

**Fix.** The pool sees every report. While blocks wait to be fetched, a chain is stalled once `eth_getLogs` has timed out for 15 s with no answer from any endpoint.
That alone took 121 to 129 s in 8 runs, since a worker reports nothing before its timeout of 120 s, and once over 150 s. So a query also counts once its permit is 30 s old.
The test still failed: a caller's vaguer reason, such as `no response`, came first and hid this one. It is now added to the other.

**Wrong guesses.** That the pool forgets a reason sooner than a query times out. It does, but renewing the reason changed nothing: the task had reported none.
And `has_backlog` is false for a short catch-up, as is `has_work` while the head follower still has the blocks.

**A second cause.** Until the workers took over, after 180 to 290 s, the state was `backfilling` for 21 s of each minute. The workers' headers are answered, so the leader took itself for cut off and resigned, and the new term had seen no timeout.
A leader now hands over only to a peer that does better (leadership-follows-results.md). The test is `test_head_stays_stalled_while_all_queries_hang`.

**Cost.** The reason also shows for about 3 s if only the queries without an address time out. The endpoint still counts as healthy, since it serves the headers.

**Tests.** `test_catch_up_is_stalled_while_all_queries_hang` and `tests/rpc/test_log_timeouts.py`.
