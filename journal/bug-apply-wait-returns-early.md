# `apply --wait` returned early for a chain that was added again

**Found by** an independent tester (a model): exit code 0 at watermark 1,000, with the head at 21,000.

**Cause.** The command took the head from the chain's last report before its removal.

**Fix.** It waits for a poll that started after the last log entry from before the command. It also fails, instead of waiting for good, if a later config removes the chain.

**Cost.** None.

**Test.** `test_apply_waits_for_the_present_head_of_a_chain_that_returns`.
