# A running node mixed two logs after etcd continued from an older disk

**Found by** an independent tester (a model), with the documented recovery from a kept disk, and with `etcdctl snapshot restore`. An API node that stayed up served finalized
blocks with missing and abandoned events. Coordinators held about 10 elections a second. A cursor from before the outage kept its abandoned events on every node.

**Cause.** Only `chainfill restore` changed the [store's id](bug-process-outlives-restore.md). Sequence numbers, terms and epochs were all used a second time.

**Fix.** Each writer of a log draws a random id, and each entry names its own writer and that of the entry before it. The state keeps where the last 1,024 writers began.
A replica that meets an entry or a checkpoint which does not continue its own, or a log that ends below it, replaces the store's id, which ends every process.
A cursor names the last entry that changed its rows. If the log lacks that entry, the cursor goes back to its start, and the sink loads everything again.

**Cost.** About 12 bytes an entry and 14 characters a cursor, and one more small read for each poll that finds no entry. A node that is cut off from etcd refuses the cursors
of a leader that it has not seen.

**Rejected options.** Comparing the last entry's bytes fails on a quiet chain, whose head reports are equal in both logs. Reading only the log's end misses a process that was paused until the log had grown again.

**A gap in the fix.** A second tester started the API before the coordinator. Until the new leader's first entry, the sink's cursor looked merely ahead and was replaced by an older one,
so the copy kept 8 abandoned rows. The change feed now reads the log first, and takes an entry above its end as lost (`test_feed_cursor_above_the_end_of_the_log_reloads_all_tables`).

**Anchors** have only an epoch and a block, which both logs used alike, so an export could mix two branches (`test_anchor_of_lost_commits_is_refused`). A leader cannot tell an older disk
from a restart. So every term skips to an epoch from the clock, and records the higher of the watermark and the finalized block. An epoch inside that gap is refused, and so is the epoch before it
with a higher block: only lost entries can have reported them. The cost: `branch_epoch` jumps without a change of events, a node that is cut off from etcd refuses the anchors of a leader that it has not seen,
and a restore rolls a cursor from a later term back to the backup's finalized block instead of its watermark. Like writers, the last 1,024 gaps are kept.
The jump made the promise checker excuse a watermark that falls in a failover. So the status has the former counter as `rollback_count`, which the checker compares too.

**Two more gaps**, from a third tester. Cursors of format 2 name no entry, so a PostgreSQL copy kept 22 abandoned rows. They are now checked like anchors. One that is ahead of the watermark
under a pending config therefore gets a needless rollback at the upgrade. And any later restore turned the check of entries off. It now does so only for the epochs from its backup's on.

[Workers](bug-worker-keeps-lost-children.md) have no replica, and needed a fix of their own.

**Tests.** `tests/metastore/test_lost_entries.py`, `tests/api/test_changes.py`, `tests/end_to_end/test_older_metadata.py`.
