# An endpoint that had just frozen confirmed the old branch

**Found by** an independent tester (a model), by reading, and then shown in tests of the follower.

**Cause.** Within 2 s of each other's last advance, the higher of two heads wins. So an endpoint that froze just before a shorter reorg outranked the one
that showed it, until the next block. So did a late endpoint after the other had returned to an earlier branch, which is no advance.

**Fix.** The conflict of the lower-ranked endpoint still causes no rollback, but it contests the tip, so no poll confirms that.

After a restart no endpoint has advanced, so there a lower head contests the tip if its timestamp is later. Without that condition, an endpoint that is
stuck on a fork would block `latest` on an idle chain for good. A shorter reorg without a later timestamp stays unseen until the next block.

**Cost.** `latest` is refused until the next block, or for 10 s after the conflict has ended.

**Tests.** `test_endpoint_that_froze_just_before_a_shorter_reorg_does_not_confirm_the_old_branch`,
`test_delayed_endpoint_does_not_confirm_a_branch_that_the_other_has_returned_from`.
