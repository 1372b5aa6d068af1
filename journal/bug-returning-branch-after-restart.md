# A return to an abandoned branch was followed late after a restart

**Found by** an independent tester (a model). The chain goes from branch A to B, the indexer restarts, and one endpoint returns to A while the other stays on B.
`latest` had B's events for 5.8 s and was then refused. f1caf36 followed A after 1 s.

**Cause.** An abandoned head contested the tip only after 1.5 s, and the last confirmation stayed valid for 4 s more. The rollback then waited for the endpoint
to advance, and a return to an abandoned head is no advance.

**Fix.** No poll confirms the tip while an endpoint that has shown it shows another branch. That ends with the endpoint's next poll of the tip, so a
lagging backend costs nothing. Leaving the tip also counts as an advance for a rollback above finality. The tester's case now has A's events after 2.7 s.

**Rejected.** Undoing the stored abandoned hashes lets a stopped backend roll back finalized blocks again and again. Starting the contest of 10 s
at the first poll would refuse `latest` after every poll that reaches a lagging backend.

**Tests.** `test_return_to_an_abandoned_branch_after_a_restart_is_followed_within_5_seconds`,
`test_tip_is_unconfirmed_from_the_first_poll_that_returns_to_an_outgrown_branch`.
