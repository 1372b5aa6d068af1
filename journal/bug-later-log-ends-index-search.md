# A log index that advanced during its check lost the events above it

**Found by** an independent tester (a model).

**Symptom.** A node's logs and receipts trailed its finalized headers, and caught up in two steps. 5 of 16 chains went live without an event that the second step added.

**Cause.** The [check of the log index](bug-trailing-logs-of-quiet-chain.md) excuses a block that lacks logs if the index has a later log. It returned that log as the result
for the whole range, although higher blocks were suspect too. The task then took the index as complete, and accepted the gap above that log.

**Fix.** A later log vouches only for the blocks below it. The check goes on with the others, and returns the highest log that it has seen.
The same script then lost no event in 32 chains.

**Cost.** A few more calls after a suspect block.

**Test.** `test_index_that_advances_during_the_search_is_awaited_above_its_new_log`.
