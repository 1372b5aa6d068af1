# Three kinds of head disputed nothing, so a late endpoint confirmed abandoned blocks

**Found by** an independent tester (a model), as gaps in the [branch disputes](bug-lagging-node-outvotes-shorter-reorg.md). Each has two honest URLs, one of them 8 to 25 s late, and a chain that idles after the reorg.

| Reorg | Served until | Cause | Fix |
|---|---|---|---|
| To a head below the finalized block | 22 s | Such a head had to grow first, since a stopped backend looks the same | It disputes the blocks after 1.5 s, if its endpoint had them and 32 probes no longer find the finalized one |
| 9 s after a reorg below finality | 10 s | The heads after a deep fork were exempt for 10 s, as those of another network | The rollback ends that exemption |
| Back to an abandoned head, around a restart | 27 s | The new leader took the endpoint for one that had never left that head | Only a rollback of its own term exempts a head |

**Cost.** Beside an endpoint that has stopped on an abandoned block above finality, each new leader refuses `latest` until the first block after 30 s.

**Tests.** `test_blocks_are_disputed_once_an_endpoint_leaves_them_for_a_head_below_finality`, `test_endpoint_disputes_the_tip_right_after_its_reorg_below_finality`,
`test_new_leader_confirms_nothing_beside_an_endpoint_that_has_returned_to_an_abandoned_head`.
