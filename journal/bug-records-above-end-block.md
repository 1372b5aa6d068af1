# Records across or above a lowered `end_block` were never repaired

**Found by** an independent tester (a model), with random sequences of commands.

| Trigger | Symptom | Cause |
|---|---|---|
| One `apply` lowers the chain's `end_block` and changes the middle source of nested factories. A record across that block needs a repair | The watermark stays down with no `stall_reason`, and `repair` never returns | A record is replaced whole, which needs its filter's children through its last block. Those of the new part end at `end_block` |
| A segment above `end_block` is lost | Every `backup --segments` fails | The request was complete without a fetch, and dropped only removed sources. The record kept naming the object, so replication missed it for good too |

The code showed three more: the recheck's correction of a wrong block waits for the same children; so does a record of the head; and a lost record stays if its only source in use starts above it or ends below it.

**Fix.** A record is repaired if a definition needs one of its blocks, and is otherwise dropped once it is lost (`metastore/needed_blocks.py`). The tracker and the precondition of `Prune` share that rule.

- While a record across `end_block` waits for children, the workers backfill through its last block. A record of the head has row counts by block, and is cut at `end_block` instead.
- A dropped record is published as a change. If it had children, the sources that depend on them are repaired before a higher `end_block` serves them.

| Option | Why not |
|---|---|
| Repairs ignore `end_block` | A provider that lacks the later blocks would stall a chain that serves none of them |
| Replace a lost record only through `end_block` | Its row count for that part is unknown, so the check against a provider that returns fewer events would be lost |
| Always discover through the end of such records | A merged record of a sparse chain spans millions of blocks |

**Cost.** A backup fails for the 90 s until the object counts as lost. So does `/children` in a process that has not loaded a lost object of children. No new format. Both scripts pass: the repair took 3 s, and the backup succeeded after 96 s.
In a cluster, replication reported a lost segment by itself, and it left the catalog within 102 s. After the loss of events and children, a raised `end_block` gave the exact chain.

**Tests.** `tests/coordinator/test_unneeded_blocks.py`.
