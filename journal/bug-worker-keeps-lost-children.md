# A worker kept the children of lost commits

**Found by** a review of the [fix for an older disk](bug-log-continues-from-older-disk.md), and shown on three nodes by the test below. etcd continued from an older disk while only a node with workers stayed up,
and a reorg had replaced a child. The worker then saved the abandoned child's event and skipped the real child's, with no error.

**Cause.** Only a replica noticed lost entries, and workers have none. The leader believed the frontiers and the branch epoch that a worker brought along.
A worker also ignored every leader whose term was not above a lost one.

**Fix.** Each task and each update names the leader's last log entry, and a worker repeats the last one when it connects. A leader that lacks this entry opens no session and
replaces the store's id, which restarts every process. That write is fenced, so a replaced leader that meets its successor's worker changes nothing.
A worker that reads an earlier term, or another leader for its own term, replaces the id itself.

**Cost.** About 20 bytes a task.

**Wrong guess.** The first test passed without the fix: the only worker fetched the new creation event, and reported a child that discovery had missed. The loss takes a second worker.

**Tests.** `tests/end_to_end/test_surviving_worker.py`, `test_worker_detects_lost_elections`.
