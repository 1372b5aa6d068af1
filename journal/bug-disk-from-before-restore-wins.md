# An etcd disk from before a restore replaced the restored metadata

**Found by** an independent tester (a model). After a power loss one node returned with its old disk, and everything since the restore
was gone, a key's revocation included.

**Cause.** A cold start compared Raft positions across two clusters. The restored one starts at term 1, so the old disk looked most
advanced.

**Fix.** Founders agree on an id through etcd, and each member keeps it beside its log. A disk of an earlier cluster, or one with no
id, counts as empty if the latest id is on a majority. Otherwise the members wait: the majority alone would let two old disks win, and
the time alone trusts a clock.

Two clusters that were both founded before store format 3 needed [another fix](bug-disk-from-before-earlier-restore.md).

**Test.** `test_disk_from_before_a_restore_does_not_win`.
