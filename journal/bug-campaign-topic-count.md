# The audit once missed a fault of filters with five or more topics (open)

**Found by** the provider fault campaign, seed 530081044. Such filters lacked the logs of half of the blocks, under a range cap of 500.
The run ended after 1,188 calls with a wrong digest in all 30 ranges. Eight reruns were right, four of them on a build without the [diagnosis by shares](bug-range-limit-beside-result-cap.md).

**Cause.** Not traced, so no test shows it. From reading, `ShapeAudit.check` marks a shape as audited even if a possible hidden cap has excused the logs that its query lacked,
and `check_query_shape` may test a new list with a single block.

**Left to try.** Leave such a shape unaudited, and compare several blocks, also for lists that sentinel events have lengthened.
