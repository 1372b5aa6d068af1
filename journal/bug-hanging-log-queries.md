# An endpoint whose `eth_getLogs` hangs stopped the chain

**Found by** an independent tester (a model).

**Symptom.** One of two endpoints served headers and never answered `eth_getLogs`. There was no watermark after 120 s, and both were healthy.

**Cause.** Below the oldest log every healthy endpoint must agree. A hang did not count as a failure if any call succeeded meanwhile, which the head's polls do.

**Fix.** Only a successful `eth_getLogs` excuses a hanging one. That alone moved the stall to the head, where each step of the hanging endpoint ran
through several timeouts of 21 s, and the other endpoint's polls shared its request. So `HeadFallback` reads the blocks from another endpoint
that has their last header, once the first has answered no request for logs for its hedge delay.

**Cost.** Head blocks of a very slow endpoint are requested twice.

**Tests.** `test_endpoint_whose_log_queries_hang_is_unhealthy_although_its_polls_succeed`, `test_head_blocks_come_from_another_endpoint_while_log_queries_hang`.
