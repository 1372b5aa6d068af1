# One log of over 3.67 MB hung the leader in the block check

**Found by** an independent tester (a model), with an honest node and default settings.

**Cause.** The decoder pauses both when a batch is full and after it has enlarged its buffer. `read_block_rows` started a new batch after every pause,
which shrank the buffer again.

**Fix.** A batch ends only when it is full, as in `decode_segment` and `read_first_rows`. **Cost.** None.

**Test.** `test_log_that_outgrows_the_decoder_buffer_is_checked`.
