# A config that was tried on one node and rolled back could not be rolled out

**Found by** an independent tester (a model). Every node's file had the config, and the cluster ignored it.

**Cause.** The first node's edit was skipped as [already published](bug-restart-reverts-apply.md), but was recorded as the cluster's last edit.
So the same edit was skipped on the node for which it was new.

**Fix.** A skipped edit clears the last edit. Leaving the previous one in place was the first idea, and would have blocked
that one after a rollback by `apply`.

**Tests.** `test_edit_is_rolled_out_after_its_rollback_on_one_node` and `test_edit_is_repeated_after_its_rollback_by_apply`.
