# `apply --wait` never returned while its backfill was stalled

**Found by** an independent tester (a model), also in 0.2.0. The added source's old blocks were pruned. The status had the reason, and the command was silent after 240 s.

**Cause.** Any commit counted as progress, and the active config follows the head.

**Fix.** During a stall, only the saved block and the watermark of the new config count. The command then exits with 1 and the reason after 120 s. With the 30 s of `repair`, it gave up in an existing test while a lost segment awaited its 90 s. The same holds for a new chain.

**Test.** `test_apply_ends_with_the_stall_of_its_backfill_although_the_head_moves`.
