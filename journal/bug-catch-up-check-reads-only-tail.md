# The check of a catch-up's last blocks read none below the last log

**Found by** an independent tester (a model), and by `test_new_blocks_that_every_query_omits_are_found_without_a_random_sample`.

**Symptom.** After a downtime, every `eth_getLogs` omitted every second block with events. The chain went live without 60 of 126 new events.

**Cause.** [The check](bug-catch-up-lacks-half-of-its-blocks.md) took the last 32 blocks of the task's last range. Without a later log, that range starts at the last served log.

**Fix.** Each range is checked before it is returned, in the blocks that it shares with the task's last 32, or with the 32 up to the last log. A range without a query of its own
uses the earlier one that covered it.

**Wrong guess.** That the cursor's forward position shows whether the last log is known. It can lie below the end of a query that was answered, so the queries decide.

**Cost.** Up to 64 headers for each filter of such a task, and up to 16 blocks' receipts for each of those ranges.

**Remains.** If the last log was saved before any query reached the task's end, the blocks below it are left to the samples and the block check.

**Test.** That test, with the last log 0, 2 and 50 blocks below the end.
