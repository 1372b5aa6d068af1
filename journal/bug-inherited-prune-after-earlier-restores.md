# `prune --inherited` deleted the first original's segments after two restores by an earlier release

**Found by** a review of the [fix for later restores](bug-inherited-prune-reaches-earlier-original.md).

**Cause.** A checkpoint of format 2 has no `foreign_keys`, and an empty set was read as "the original owned everything".

**Fix.** The change feed has one range of lost epochs for each restore, in format 2 too. After two or more without `foreign_keys`, the command deletes no
inherited segment, and says so.

**Rejected.** Taking the newest namespace among the keys for the original's. An original that wrote no segment has none, so the newest would be that of its own original.

**Cost.** Those segments stay in the bucket. So do they if the second original really owned all of them.

**Test.** `test_inherited_prune_keeps_the_objects_of_the_originals_original[2]`.
