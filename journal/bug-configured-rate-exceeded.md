# `max_requests_per_second` was exceeded within a second

**Found by** an independent tester (a model).

**Symptom.** With a limit of 40, the provider counted 50 calls in one second. The mean held.

**Cause.** A batch of a quarter of the rate was charged after it was sent, and some batches had more calls than their permit.

**Fix.** `CallWindow` grants a batch only if the last second has room for all of it. A batch stays in the window for 1.1 s and a single call for 1.015 s, for delays
on the way. Calls beyond a permit wait for further permits. A learned limit keeps the old pacing.

**Cost.** A backfill of batches uses less of a configured limit: at most 91%.

**Test.** `test_no_second_has_more_calls_than_the_configured_limit`.
