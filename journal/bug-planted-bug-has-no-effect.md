# The test of a planted bug failed by chance

**Found by** a run of the suite under load: `test_checker_catches_planted_bug[keep_children_in_repair-...]` reported no violation.

**Cause.** The planted bug keeps a false child's events after a repair, so it shows only if that child has emitted one before. The false children are created in 16 blocks above the head at that moment, so load decides which.
Of 34 false pools in the first 320 new blocks, the first event came up to 75 blocks later, and the repair begins within about 20. The first guess, that the fault was set after its blocks had been read, was wrong.

**Fix.** The operator waits until the API serves an event of a false child, and fails if none comes.

**Check.** With the fault fixed at block 20,193, the test fails without that wait and passes with it.

## The same mistake in the test of zones

`test_checker_catches_copies_that_ignore_zones` failed once in CI under load. Its planted bug put all nodes into one failure domain, so a copyset spanned three zones or not by chance, and the merges leave as few as two objects.
A seventh node had only made a miss rarer. The planted bug now counts each node of one zone as a domain, so every copyset has two of them, and no object is spread. The check and its timeout are unchanged.
