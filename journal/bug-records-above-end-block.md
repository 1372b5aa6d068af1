# Records across or above a lowered `end_block` were never repaired

**Found by** an independent tester (a model), with random sequences of commands.

| Trigger | Symptom | Cause |
|---|---|---|
| One `apply` lowers the chain's `end_block` and changes the middle source of nested factories. A record across that block needs a repair | The watermark stays down with no `stall_reason`, and `repair` never returns | A record is replaced whole, which needs its filter's children through its last block. Those of the new part end at `end_block` |
| A segment above `end_block` is lost | Every `backup --segments` fails | The request was complete without a fetch, and dropped only removed sources. The record kept naming the object, so replication missed it for good too |

The code showed three more: the recheck's correction of a wrong block waits for the same children; so does a record of the head; and a lost record stays if its only source in use starts above it or ends below it.

**Fix.** A record is repaired if a definition needs one of its blocks (`metastore/needed_blocks.py`). The tracker and the precondition of `Prune` share that rule.

- While a record across `end_block` waits for children, the workers backfill through its last block. A record of the head has row counts by block, and is cut at `end_block` instead.
- A cut record is published as a change. If it had children, the sources that depend on them are repaired before a higher `end_block` serves them.

| Option | Why not |
|---|---|
| Repairs ignore `end_block` | A provider that lacks the later blocks would stall a chain that serves none of them |
| Replace a lost record only through `end_block` | Its row count for that part is unknown, so the check against a provider that returns fewer events would be lost |
| Always discover through the end of such records | A merged record of a sparse chain spans millions of blocks |

No new format. The repair of the first script takes 3 s.

**Undone: dropping a lost record that no config needs.** It made the backup succeed after 96 s. But an independent tester (a model) took the volume away for 110 s, and 14,039 saved events above `end_block` were gone when it returned.
A loss is worse than a failing backup, so the record stays.

**The backup.** If only such segments are missing, it now replaces `FILE`, lists them and exits with 3. Exit code 0 would hide an absent volume.
The earlier `FILE` may have the same rows in the segments from before a merge, so it is kept under another name, once.
Fetching the segment again was rejected unbuilt: on a provider without those blocks, the task would set stall reasons for a chain that serves none of them.

**Tests.** `tests/coordinator/test_unneeded_blocks.py` and `tests/cli/test_backup_of_lost_segments.py`.
