# `prune --inherited` deleted the segments of the original's original

**Found by** an independent tester (a model). Staging was restored from production, and later from its own backup. Its predecessor was
gone, and the prune deleted production's segments.

**Cause.** The operator's statement is about one deployment, but the prune took every inherited key, and an owner pins nothing.

**Fix.** A restore records the keys that its original did not own, and the prune keeps them.

**Limit.** A deployment that was restored twice before store format 3, and has written a checkpoint since, has no such record, and
[keeps all inherited segments](bug-inherited-prune-after-earlier-restores.md).

**Cost.** Those objects stay in the bucket even if their owner is gone.

**Test.** `test_inherited_prune_keeps_the_objects_of_the_originals_original`.
