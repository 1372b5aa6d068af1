# A node that unwinds during a reorg got `latest` refused for 10 s

**Found by** an independent tester (a model), as a regression of the [branch disputes](bug-lagging-node-outvotes-shorter-reorg.md). One honest node answers `latest` with the common ancestor
for up to 1 s, and then with the new branch. With a reorg every 10 s, 102 of 137 reads were refused. With one every 5 s, all were.

**Cause.** One head that was an ancestor of the previous one counted as evidence of several backends. Behind a gateway, the abandoned head disputes the tip for 10 s.

**Fix.** Such a *recession* counts only if the endpoint then goes on with the same branch: the higher head recurs, or a new one on its branch appears. The ancestor's own first recurrence counts for nothing.
Without that evidence, the new branch is confirmed once 32 probes have found no backend with the removed head.

**Rejected.** Ignoring the recession. A lagging backend that shows up for the first time gives the same three heads, with the abandoned one last.

**Cost.** Four round trips at each such reorg. In the tester's script, the longest refusal is now 0.8 s, and 5.7 s with 0.4 s of latency. A backend that misses all 32 probes goes unnoticed until a poll reaches it.

**Tests.** `test_node_that_unwinds_during_each_reorg_is_confirmed_at_once`, `test_lagging_backend_is_not_taken_for_a_node_that_unwinds`.
