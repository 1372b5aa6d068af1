# `repair` exited with 0 for blocks above `end_block` that it had not fetched

**Found by** an independent tester (a model), who broke the [fix for a lowered watermark](bug-repair-refused-after-finding.md). 22 of 442 rows were wrong once `end_block` was raised.

**Cause.** That fix accepted any block of a saved record, but the leader repairs only through `end_block`.

**Fix.** Above `end_block`, the command again accepts only the end of a record that starts at or below it, as a stall reason names it. No cost.

**Test.** `test_repair_refuses_saved_blocks_above_the_end_block`.

Another tester broke that with two sources: one record spanned `end_block`, and the other source's records above it were skipped. The command now checks at its end, which also covers
an `end_block` that is lowered meanwhile, and exits with 1 if the range has such a record. Refusing at the start would have refused the command of a stall reason
(`test_repair_fails_if_it_leaves_a_record_above_the_end_block`).
