# A handover and a deep rollback waited for a hanging endpoint for good

**Found** by the developer (a model), while tracing a delay of 20 s that an earlier tester had left open. One of two endpoints began to hang 0.3 s into a catch-up of an idle chain. The watermark had not moved 300 s later.

**Cause.** Both steps used the endpoint of the first followed head. With equal heads that stayed the hanging one. Each timeout also raised its latency, so a step gave up after 12 s and not 3 s.

**Fix.** They prefer an endpoint that answers. That catch-up now takes 46 s, against 8 s without the fault. Most of the rest is the workers' recheck, which awaits a silent endpoint for 20 s.

**Test.** `test_endpoint_that_hangs_after_showing_the_head_leaves_the_step_to_the_other`.
