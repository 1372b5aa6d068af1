# The audit once missed a fault of filters with five or more topics (open)

**Found by** the provider fault campaign, seed 530081044. Such filters lacked the logs of half of the blocks, under a range cap of 500.
The run ended after 1,188 calls with a wrong digest in all 30 ranges. Eight reruns were right, four of them on a build without the [diagnosis by shares](bug-range-limit-beside-result-cap.md).

**Cause.** Not traced. From reading, `ShapeAudit.check` marks a shape as audited even if a possible hidden cap has excused the logs that its query lacked,
and `check_query_shape` may test a new list with a single block.

**Attempts to reproduce it on a mock.** Eight backfills with the same fault were right. A fault that cut the end of the response, as a cap would, was diagnosed too, so the first guess is unconfirmed.
The second is a real gap: if all reference logs are stored events of another filter, a longer list passes on the last two blocks alone. Whether the seed took that path is unknown.
The expected failure is in `tests/ingest/test_shape_reference.py`. No fix was tried, for lack of time.

**Left to try.** Leave such a shape unaudited, and compare several blocks, also for lists that sentinel events have lengthened.
