# A new leader followed an endpoint that was stuck on a fork

**Found by** two independent testers (models), after a failover and after a restart.

**Cause.** Which endpoint advances was known only in memory, and an endpoint without an answer contradicted nothing.

**Fix.** One of several endpoints causes a rollback only if it has advanced in this term, or if all have left the stored branch. Below finality,
a branch that is shorter than the stored one must also grow. Withholding the rollback alone would let an endpoint that stopped on the old tip
confirm it, so no poll confirms a tip that is contested in this way.

**Cost.** After a failover such a reorg waits for the next block, and `latest` is refused until then.

**Tests.** `test_new_leader_does_not_follow_an_endpoint_that_has_never_advanced`,
`test_tip_is_not_confirmed_while_a_rollback_waits_for_an_endpoint_to_advance`.
