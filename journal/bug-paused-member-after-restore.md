# An etcd member that was paused during a restore joined the restored cluster with its old database

**Found by** an independent tester (a model). The resumed member became the Raft leader, and its node served an old config and a revoked key.
In other runs the restored members panicked.

**Cause.** etcd derives the cluster and member ids from the peer URLs and a token, and the token came from the secret alone. The
[founding id](bug-disk-from-before-restore-wins.md) is compared only at a start.

**Fix.** Each supervisor reports a random token. Founders take that of a founder that already runs, or else that of the first peer, so each founding has
another cluster id, and etcd refuses the old member. A member without a leader is restarted if it shares no member id with a quorum of the others. That also
covers a founder that chose another token. Stopping the old member by its founding id alone would come too late: it sends Raft messages as soon as it resumes.

**Checked.** 24 foundings of 2, 3 and 5 real members in random order, some with a late peer, each gave one cluster.

**Cost.** One local status call every 2 s, and one more field in a supervisor's report.

**Test.** `test_member_that_was_paused_during_a_restore_rejoins_with_the_restored_data`.
