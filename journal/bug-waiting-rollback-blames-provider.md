# A rollback that waited for a lost segment blamed the provider

**Found by** an independent tester (a model), also in 0.2.0. A reorg below finality cut a deleted segment. For 80 of the 90 s of that wait, `stall_reason` advised another endpoint.

**Cause.** A read had requested the segment's repair, which no endpoint can serve on the abandoned branch. The permits' reason comes before the head's.

**Fix.** What a rollback waits for comes first. Changing the order was not enough: the follower records other errors between its attempts, so the rollback's is now kept apart.

**Test.** `test_deep_reorg_waits_for_the_segment_that_it_cuts`.
