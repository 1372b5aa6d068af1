# An old unfinalized anchor was accepted

**Found by** a review of the project's own journal.

**Symptom.** After 16,384 later reorgs, an anchor on an unfinalized block got no 409, so its ranges could mix branches.

**Cause.** The feed dropped old reorgs and assumed that such an anchor had been finalized.

**Fix.** The feed keeps the epoch and the ancestor of each dropped change, unless a later one is deeper. That decides exactly for 262,144 more
reorgs. Beyond them, and for reorgs that an earlier release dropped, an anchor that can't be checked is refused. Thinning the list was rejected, since it refuses
nearly every finalized anchor.

**Cost.** 16 bytes of checkpoint for each dropped reorg, at most 4 MiB.

**Test.** `tests/metastore/test_old_anchors.py`
