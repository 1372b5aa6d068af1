# No alert when a repair replaced finalized events

**Found by** an independent tester (a model), with a real Prometheus: `ChainfillFinalizedDataRolledBack` stayed silent.

**Cause.** `error_rollbacks` counted rollbacks of the branch and of children. A repair of events is only in the change feed.

**Fix.** It also counts the feed's repairs of finalized blocks.

**Test.** `test_repair_of_finalized_events_counts_for_the_alert`.
