# Small reorgs behind a load balancer refuse `latest` for 10 s each (partly open)

**Found by** an independent tester (a model), as a regression of the [branch disputes](bug-lagging-node-outvotes-shorter-reorg.md). One of four backends is 1 s late, and the tip is replaced every 6 s.
Up to 131 of 156 reads were refused. A single node whose tip went from A to B and back every 10 s passed for such a gateway, with refusals of up to 28 s.

**Cause.** An abandoned head that a gateway shows after the rollback disputes the tip for 10 s before the first probe.

**Fix.** After 1.5 s without that head, 64 probes replace the wait, if none of them fails. The stored branch must be higher and have a later timestamp, and the two blocks at the abandoned height
must differ in theirs. A head that recurs after such probes gets the full wait. With a backend 1.5 s late, the longest refusal is then 3.2 s, and for the single node 1.2 s.

**Failed attempt.** Probing early whatever the timestamps. A lagging backend that grows along abandoned blocks gives the same heads, and the probes may all reach it.
`test_lagging_node_confirms_nothing_above_an_idle_shorter_branch` then failed.

**Cost.** 64 calls at each such reorg. If the chain returns to the older, lower head and idles, and all probes miss its backend, the other branch is confirmed until a poll reaches that backend.

**Open.** With equal timestamps, the refusals still add up, to 27 s in the tester's script. And an endpoint that shows an orphan and then goes down gets `latest` refused for 30 s, since the remaining one may lag.

**Tests.** `test_longer_branch_is_confirmed_once_probes_find_no_backend_with_the_abandoned_head`, `test_failed_probes_do_not_shorten_a_dispute`. The expected failures are
`test_longer_branch_is_confirmed_within_10_seconds_if_timestamps_follow_from_block_numbers` and `test_tip_is_confirmed_after_an_endpoint_on_a_fork_has_stopped_answering`.

**Later.** [The new fork choice](fork-choice.md) has replaced these rules. Only the refusal after an endpoint has gone down on an orphan remains.
