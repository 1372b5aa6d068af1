# `repair` refused the command that the stall reason gave

**Found by** an independent tester (a model), by reading.

**Cause.** The reason names a whole record, which can end above a lowered `end_block` or above a watermark that the audit holds back. `repair` refused any block above the watermark.

**Fix.** It also accepts a range that ends where a stored record does.

**Cost.** None.

**Test.** `test_repair_command_of_a_stall_works_above_a_lowered_end_block`.
