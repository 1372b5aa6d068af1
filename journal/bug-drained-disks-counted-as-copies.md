# A commit counted copies on drained disks

**Found by** an independent tester (a model). Storage nodes were replaced one by one, each with `drain --wait`, while a worker
was paused between the upload and the commit of a merge. The late commit replaced good segments with one that existed only on
the removed machines. A backfill record that waited out a provider outage did the same.

**Cause.** The majority check discounted a disk only once its node had registered another. A drained node stays registered
with its old disk, and `drain --wait` counted only committed records.

**Fix.** The leader commits a draining disk as replaced, and as present again after `--cancel`. `drain --wait` returns only when
every chain's log excludes the disk and no placement names it. It fails if the drain is cancelled meanwhile.

Counting only the disks that the log lists would have been simpler, but rejects every write to a new node until the leader's next round.

**Cost.** An upload that has no majority without the draining disk is rejected and fetched again. `drain --wait` needs a leader even for an empty disk.

**Tests.** `test_copies_on_drained_disks_are_no_majority`, `test_drain_of_an_empty_disk_waits_until_the_leader_excludes_it`.
