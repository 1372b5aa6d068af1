# An etcd disk from before a restore by an earlier release replaced the restored metadata

**Found by** a review of the [founding id](bug-disk-from-before-restore-wins.md), which neither cluster has.

**Cause.** Both clusters have the same etcd cluster id, and the old disk has the higher term.

**Fix.** A cluster gets an id once it runs without a peer of an earlier release. From then on a disk without an id counts as empty. Until then, a start without
a quorum compares each log's commit index with the other logs. In one cluster no majority lacks a committed entry, unless a disk is an old copy. If one does, the
members wait and name their positions.

**Rejected.** Waiting in that state for good would end the automatic recovery from an old disk in every upgraded cluster. Treating the new id like a founding's
would need an operator after a power loss at a moment when only one member has copied it.

**Limit.** Two old disks of three look like a cluster with one lagging member. That is the loss of a majority of the disks.

**Cost.** An old copy of a disk needs an operator if it returns at the very start that upgrades, while another member lags. A report of such a cluster reads the log twice.

**Test.** `test_disk_from_before_a_restore_by_an_earlier_release_does_not_win`, with real members.
