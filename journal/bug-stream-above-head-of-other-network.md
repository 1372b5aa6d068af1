# A stream was silent after a change to a shorter network

**Found by** an independent tester (a model). A stream without `from_block` started at block 2,000, and was resumed after `chain_id` had changed to a network at block 300. It got no rollback and no events.

**Cause.** The rollback for another log was clipped to the stream's first block.

**Fix.** It reaches at least down to the new log's head.

**Cost.** If no head is reported yet, the rollback goes to -1, and the stream gets the history too.

**Test.** `test_stream_that_started_at_the_head_is_rolled_back_to_a_shorter_network`.
