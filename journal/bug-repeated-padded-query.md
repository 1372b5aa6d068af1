# A padded query was repeated 320 times

**Found by** an independent tester (a model), before a release had the cause.

**Symptom.** Under a range cap of 3, an honest endpoint's backfill saved 78 of 600 blocks in 30 s.

**Cause.** With its padding and its anchor, such a query has one new block. If that was empty and the response looked truncated, the next forward
query was the same, until the window was full.

**Fix.** A repeated forward query that covers no new block closes the window, so that its gap is resolved.

**Cost.** None. The case now takes about 1,500 `eth_getLogs` calls, against 1,082 before every range was padded (one run each).

**Test.** `test_padded_query_that_covers_no_new_block_is_not_repeated_for_a_whole_window`.
