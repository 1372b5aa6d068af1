# A late endpoint rolled the chain back to a lower abandoned branch

**Found by** an independent tester (a model), with no fault. The prompt endpoint was at block 208 of the new branch. The late one showed two more blocks of the old
branch, up to 205, and `latest` had them for 15 s.

**Cause.** An endpoint that has never shown the tip must overtake the one that has it, but any growth was enough for a branch that had been stored before.

**Fix.** That exception is gone. Such a head contests the tip.

**Rejected.** A later timestamp is no evidence: the minority side of a partition produces later blocks too.

**Cost.** If the higher endpoint has really stopped on a fork, `latest` is refused until the other overtakes it, or for 30 s. `test_endpoint_stuck_on_a_fork_loses_to_one_that_advances`
expected that rollback after two blocks, from the same polls as in this bug. It now mines past the fork, and also checks that the fork is not confirmed meanwhile.

**Test.** `test_delayed_endpoint_does_not_bring_back_an_abandoned_branch_that_grows_up_to_the_tip`.
