# A member from before a restore kept the restored ones from starting after a power loss

**Found by** an independent tester (a model).

**Cause.** The old member's log counted as empty, but it ran, so it held the only slot for a lagging member. It was stopped only once the others had a quorum.

**Fix.** A member without a leader stops if a majority reports a later founding id. No lagging member starts beside a running member of another cluster, since an
empty etcd takes the cluster id of the first peer that answers.

**Test.** `test_restored_members_start_after_a_power_loss_beside_a_paused_member`. As an expected failure it could never have passed: it skipped as many
characters of the new log as the previous one had.
