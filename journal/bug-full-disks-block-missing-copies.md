# Storage that was added to a full cluster left segments with two copies

**Found by** an independent tester (a model): three full disks and two large new ones had space for everything, but new segments kept two copies.

**Cause.** Their third copy needed space on an old disk. Only a move frees that, and copies moved only while none was missing.

**Fix.** A missing copy without a target reserves space on a full disk, and complete segments move off it until there is enough. A target of
such a move must keep space for the largest missing copy, so two full disks never pass segments back and forth.

Allowing the ordinary rebalancing is not enough: it stops once the new disks hold 80% of the mean, which their new segments alone can reach.

**Cost.** Such moves also run during a backfill.

**Test.** `test_segments_move_off_full_disks_to_make_space_for_missing_copies`.
