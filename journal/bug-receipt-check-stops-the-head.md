# The receipt check kept honest providers from staying live

**Found by** an independent tester (a model), before a release had the [check](bug-partial-head-block.md).

**Symptom.** The head fell behind without a bound where receipts did not fit the rate limit or the block time, such as 150 receipts for each 2 s block
at 25 calls a second. A gateway that answered only the receipt methods with HTTP 403 or 429 got the whole endpoint paused.

**Cause.** The check had no budget, and its failures counted against the endpoint's rate.

**Fix.** Until a receipt method has answered, its calls are single trials that affect nothing else. `CheckBudget` suspends the check once all checks
have been slow for 10 s, which means over 1.25 s and over a quarter of their blocks' time. A step of 16 blocks or more is also slow if it takes half of its blocks' time,
since a catch-up sizes its steps to about a second. That time comes from the timestamps or from the head's growth, whichever is shorter. The blocks then get the recount, as on an endpoint without
receipts. A suspension lasts 30 s and doubles up to 600 s. A check that ends in a refusal resets the 10 s.

**Rejected.** Skipping the check whenever the follower is behind: a refused block puts it behind, so the fault would turn its own check off.
Skipping it only for blocks older than 10 s: the head would stay that far behind, and `latest` would never be readable.

**Cost.** During a suspension, a partly served block was incomplete until its recount. Now it [skips only blocks that a later log covers](bug-head-block-without-receipts.md),
and so starts at 0.3 s for steps of 4 blocks or more. `latest` may be refused for the first 10 s, and briefly after each suspension.

**Tests.** `test_blocked_receipt_methods_do_not_count_against_the_endpoint`, `test_receipts_that_take_longer_than_the_blocks_give_way_to_the_recount`.
