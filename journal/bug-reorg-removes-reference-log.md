# A deep reorg that removed the only log stalled the chain

**Found by** an independent tester (a model). The stall outlasted a restart.

**Cause.** Empty responses need passed checks of the endpoint's lowest known log. The workers saw that its block was replaced and dropped those checks,
but the log stayed in the endpoint's saved findings, so the proof still required them. Only a newly found log would have replaced it.

**Fix.** The worker reports the log as abandoned, and the endpoint then counts as one that has shown no log, which needs more agreeing responses.

**Test.** `test_reorg_that_removes_the_only_log_is_followed`.
