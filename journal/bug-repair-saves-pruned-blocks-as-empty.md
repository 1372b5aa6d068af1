# `repair` deleted saved events that the provider had pruned

**Found by** an independent tester (a model), in 7 of 29 attempts. The provider answered `[]` below block 1,512. A repair of blocks 2,500 to 2,600 fetched their whole segment, removed two older events, and exited with 0.

**Cause.** An operator's repair may remove rows anywhere in a segment, and a second `[]` confirmed the first. My [check of receipts](bug-repair-believes-wrong-provider.md) counted missing receipts as no objection.

**Fix.** A removal needs evidence that an endpoint has the block: complete receipts without the log, another block hash, a fetched log at or below the block, or `history_start_block` on every endpoint.

**Cost.** Such a repair stalls until an endpoint has the segment's blocks, since it cannot replace a part of a segment. Without any receipts, removing a false log that precedes all others of its segment needs `history_start_block`.

**Test.** `tests/worker/test_removal_check.py`.
