# A crash soon after the first election left a member exiting again and again

**Found by** a review of the [start rules](etcd-recovery.md#deadlocks-at-the-start), and by an independent tester (a model) after a restore beside a paused peer.

**Cause.** etcd refuses to start with an empty disk unless a peer has a cluster version, which the first leader commits. We had put that window at milliseconds. It
lasts 10 s if a peer's port accepts connections and does not answer. The lagging member discarded its disk, and was refused.

**Fix.** While the most advanced member reports no version, lagging members with a disk go first and start on it. Fewer than a quorum of them run, as before.

**Limit.** If the disks of a majority are empty in that window, the log asks to repeat the first start or the restore.

**Cost.** One more request before a lagging member starts.

**Tests.** `test_members_start_after_a_crash_between_the_first_election_and_the_version` and `test_members_with_disks_start_while_the_cluster_has_no_version`.
