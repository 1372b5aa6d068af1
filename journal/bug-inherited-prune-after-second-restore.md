# `prune --inherited` deleted nothing after two restores of a store without a bucket

**Found by** an independent tester (a model), who tried to break the [fix for later segments](bug-restore-keeps-later-segments.md).

**Cause.** Such a deployment owns all that it inherits, so its `foreign_keys` are empty, which was read as a restore by an earlier release.

**Fix.** A recorded `original_namespace` shows that this release applied the last restore. No cost.

**Limit.** Only the last original is recorded, so prune after each restore.

**Test.** `test_inherited_prune_works_after_two_restores_of_an_exclusive_store`.
