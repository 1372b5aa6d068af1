# A segment that was missing for 10 s deleted a removed source's rows

**Found by** an independent tester (a model), who broke the [fix for mixed creations](bug-repair-mixes-old-and-new-creations.md).

**Cause.** The replacement lacks the removed source, so no digest shows that its creations are unchanged, and the leader repairs the whole range.
A repair of a range drops the removed sources at its end, without the 90 s of checks.

**Fix.** That request has `keeps_removed_sources`. The request for the object still drops them once it is lost.

**Cost.** The watermark is still below the segment until the range has been fetched again.

**Test.** `test_range_that_follows_from_a_missing_object_keeps_removed_sources`.
