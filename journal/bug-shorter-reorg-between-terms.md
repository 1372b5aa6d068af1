# A shorter reorg during a restart was missed beside a stopped endpoint

**Found by** an independent tester (a model). One endpoint had stopped on the old tip, which was served as `latest` until the next block.

**Cause.** In a new term no endpoint has advanced, and the higher head wins. The lower one contested the tip only if its timestamp was later, and only
once its own poll had been handled. The stopped endpoint also confirmed any blocks that it had above the stored tip.

**Fix.** "A is stuck on a short fork" and "B has missed a shorter reorg" give the same answers until the next block, so neither is confirmed. Any head on
another branch above finality contests the tip until an endpoint has advanced in the term. Blocks are still indexed meanwhile.

The first version also refused `latest` when a healthy endpoint came back from an outage with new blocks, which
`test_new_leader_does_not_follow_an_endpoint_that_has_never_advanced` showed. A first head above the stored tip now counts as an advance if it comes
over 2 s after the other endpoint's. If that endpoint has stopped too, only a later timestamp of the lower head shows it.

A new seeded simulation with a stopping endpoint then failed in 7 of 100 seeds, most of them with a fork above the stored tip, whose first blocks were confirmed.
A contest now also covers the blocks that a poll appends, and a head above the tip. 2,000 seeds pass; their endpoint stops only at a head that has been polled, or between two terms.

**Cost.** With an endpoint that is stuck on an unfinalized fork, `latest` is refused from each restart, failover or `apply` until the next block.

**Tests.** `test_shorter_reorg_between_two_terms_contests_the_tip_of_a_stopped_endpoint`, `test_new_leader_confirms_neither_of_two_branches_until_one_grows`.
