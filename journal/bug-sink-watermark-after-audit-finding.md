# The sink kept its watermark above blocks that were known to lack logs

Found by an independent tester (a model). The API refused the range, while PostgreSQL had 559 of 886 rows below its watermark until the repair.

**Cause.** A finding lowers the watermark without a change in the feed, and the sink took the lower `to_block` for an unconfirmed head.

**Fix.** While such blocks are pending, `/changes` lists everything from the first of them as void.

**Cost.** The sink deletes those rows and loads them again, even if the repair changes few.

**Test.** `test_blocks_that_are_known_to_lack_logs_are_void_for_a_sink`.
