# A task kept testing the responses of an endpoint that had begun to hang

**Found by** the work on the head, in a catch-up with two endpoints.

**Symptom.** One endpoint served a range, and then answered nothing. The watermark waited for 58 virtual seconds beside a healthy endpoint.

**Cause.** Admission tests a range with calls to the endpoint that has served it. They ran one after the other, each into its timeouts.

**Fix.** The pool refuses those calls while the endpoint is unhealthy and another one can replace it, as it did for a long `Retry-After`. The range is then fetched again. The row takes 34 s instead of 66, of which 20 are the recheck's wait for a silent endpoint.

**Test.** The row `recovery/endpoint_hangs_while_its_responses_are_tested`.
