# A failing endpoint made a backfill report a stall beside a healthy one

**Found by** an independent tester (a model). The status was `stalled` with "cannot follow the head", while the other endpoint served every call.

**Cause.** The last error became the stall reason 5 s after the last successful poll. During a backfill a healthy endpoint is polled every 10 to 24 s, and a failing one every 2 s.

**Fix.** During a backfill, the wait after a successful poll counts as success.

**Test.** `test_failing_endpoint_is_no_stall_of_the_head_between_the_polls_of_a_healthy_one`.
