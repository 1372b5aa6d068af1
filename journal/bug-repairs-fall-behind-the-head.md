# Repairs fell ever further behind the head

**Found by** the work on the head's second read.

**Symptom.** Without a usable root, at 0.6 s of latency, one endpoint omits a log in every third block. The watermark trailed by 34 blocks after 60, and the distance grew.

**Cause.** The leader's second read examined its differing blocks one after the other, at about 10 round trips each, while a new one came every 6 s.

**Wrong guess.** That the workers' repairs were the slow part. Their searches for forks now run together, and a block's routes take two round trips instead of four. With only those changes, the distance was still 36 blocks.

**Fix.** The leader reads the differing blocks of a window together. The distance stays at up to 19 blocks.

**Test.** The row `recovery/every_third_new_block_needs_a_repair_at_600_ms`.
