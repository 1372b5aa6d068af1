# Behind a cache, two empty responses lost a log of a provisional gap

**Found by** an independent tester (a model), before any release. The first two distinct queries of an isolated log's block lacked it, and a gateway repeated its response to an identical query. The log was missing in 4 of 4 runs, and in none at 850cc974.

**Cause.** Until a task has seen enough sound responses, the recheck makes up for the confirmation that a [provisional gap](provisional-gaps.md) lacks by reading it twice. It sent the same query again, which is no second read behind a cache.

**Fix.** The cursor takes such blocks back, and halves the next query that starts at their first block. So their second response has other boundaries.

**What is left.** After those responses, two distinct queries that omit the same log and nothing else lose it, as they do a log between others.

**Test.** `test_second_response_for_a_block_is_that_of_another_query`.

Provisional gaps were [removed](provisional-gaps.md) afterwards, with this fix and its test.
