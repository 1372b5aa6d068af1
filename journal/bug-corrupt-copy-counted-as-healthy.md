# A corrupt copy stayed, and its replica was healthy

**Found by** an independent tester (a model), in two ways. Answers were right in both, but operators remove the next machine on the word `healthy`.

| Disk | Cause | Fix |
|---|---|---|
| Replaced earlier | After a mismatch in the local file, the read went to the disks that the record first named, so the new disk never checked its copy | The read asks the local node first whenever it has the file |
| Read-only | The node forgot a corrupt copy only by deleting it | A copy that cannot be deleted leaves the inventory and is not served. A read-only disk gets no copies and is unhealthy, also after a restart |

**Cost.** One optional field in a storage node's status.

**Tests.** `test_read_discards_a_corrupt_local_copy_that_its_record_does_not_name`, `test_corrupt_copy_on_a_read_only_disk_is_made_again_elsewhere`.
