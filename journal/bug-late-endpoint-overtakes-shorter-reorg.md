# A late endpoint undid a shorter reorg

**Found by** an independent tester (a model). The last blocks of the old branch were never stored. After a shorter reorg, an endpoint that was 8 s late showed them, and `latest` had them for 10 s.

**Cause.** An endpoint that has never shown the tip [must overtake](bug-late-endpoint-continues-abandoned-branch.md) the one that has it. That was decided by height alone.

**Fix.** Its head must also be no older than the other endpoint's.

**Cost.** Beside an endpoint that has stopped on a block with a timestamp in the future, the rollback waits for that time, or for 30 s.

**Not enough.** Where timestamps follow from the block number, both endpoints answer exactly as in `test_endpoint_stuck_on_a_fork_loses_to_one_that_advances`, in which the growing one is right.
An attempt made every return to an abandoned branch wait until the other endpoint had stopped for 30 s. The test below then passed, but that one failed, and so did
`test_no_poll_confirms_a_block_that_the_healthy_endpoint_has_left`, so it was not kept. [Rolling back without confirming](bug-lagging-node-outvotes-shorter-reorg.md) for that time fixed it.

**Tests.** `test_delayed_endpoint_causes_no_rollback_to_higher_blocks_of_the_abandoned_branch`.
