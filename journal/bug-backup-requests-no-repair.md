# A backup met a corrupt segment and requested no repair

**Found by** an independent tester (a model). With one flipped bit in a segment that no query read, five runs of `backup --segments` failed.

**Cause.** Every other reader reports a missing or corrupt object to the leader. The backup only printed it.

**Fix.** An incomplete backup requests the repair of each segment that it could not read. A second tester showed that a removed chain
is never repaired, since it has no provider. The message now names the two ways out.

**Cost.** None.

**Test.** `test_backup_requests_the_repair_of_a_corrupt_segment`.
