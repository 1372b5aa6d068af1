# `prune --inherited` deleted production's segments after a restore through a copy on its own disk

**Found by** an independent tester (a model), who broke the [fix for a second restore](bug-inherited-prune-after-second-restore.md). Production's backup was restored into `run`,
and that copy's backup into production's bucket.

**Cause.** The copy had adopted production's keys, so they were not `foreign_keys`. The earlier fix had removed the check that happened to protect them.

**Fix.** At a second restore, every key outside the original's own namespace is foreign.

**Cost.** In a bucket, segments that the original had adopted are never deleted.

**Test.** `test_inherited_prune_keeps_the_objects_that_a_copy_on_its_own_disk_had_adopted`.
