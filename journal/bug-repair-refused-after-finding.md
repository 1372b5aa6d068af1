# `repair` refused saved blocks after a finding had lowered the watermark

**Found by** the script of an independent tester (a model) that repairs a factory's range in a loop. The block check found the omitted child first.

**Cause.** Above the watermark, the command accepted only a block at which a record ends.

**Fix.** It accepts any block of a saved record. No cost.

**Test.** `test_repair_accepts_saved_blocks_above_a_lowered_watermark`.
