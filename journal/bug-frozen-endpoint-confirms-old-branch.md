# An endpoint that had just frozen confirmed the old branch

**Found by** an independent tester (a model), by reading, and then shown in tests of the follower.

**Cause.** Within 2 s of each other's last advance, the higher of two heads wins. So an endpoint that froze just before a shorter reorg outranked the one
that showed it, until the next block. So did a late endpoint after the other had returned to an earlier branch, which is no advance.

**Fix.** The conflict of the lower-ranked endpoint still causes no rollback, but it contests the tip, so no poll confirms that.

A lower head of an endpoint that has not advanced contests the tip if its timestamp is later, or [in a new term](bug-shorter-reorg-between-terms.md).

**Cost.** `latest` is refused until the next block, or for 10 s after the conflict has ended.

**Tests.** `test_endpoint_that_froze_just_before_a_shorter_reorg_does_not_confirm_the_old_branch`,
`test_delayed_endpoint_does_not_confirm_a_branch_that_the_other_has_returned_from`.
