# A leader that stayed on the old etcd prefix could delete a restored deployment's copies

**Found by** an independent tester (a model), from reading. With an existing etcd, a restore uses a new prefix, so the old store can still have a leader.

**Cause.** That leader reaches the same storage nodes and disks, and collects the segments that only the backup still names.

**Fix.** A deletion names its sender's prefix, and a storage node refuses another one than its own.

A leader of an earlier release names none. It was obeyed at first, and is now refused too, which only leaves garbage until a current leader collects it.

**Test.** `test_leader_of_another_etcd_prefix_deletes_no_copy`.
