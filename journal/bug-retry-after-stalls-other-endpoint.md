# One endpoint's `Retry-After` stopped the chain

**Found by** an independent tester (a model).

**Symptom.** One of two endpoints answered 429 with `Retry-After: 300`, and no block was indexed in 90 s.

**Cause.** A call that names its endpoint waited for its permit without a limit, and the head waits for such calls. The pool also took the paused endpoint for a healthy alternative.

**Fix.** An endpoint in a pause of over 5 s is unhealthy if the chain has another. While that other one is healthy, the pool answers requests for the paused
one at once, and their calls fail as rate-limited. An audit that meets such a refusal does not pass. A timeout on the wait was rejected: under a low rate limit, long waits are normal.

**Cost.** One optional field in a permit.

**Test.** `test_long_retry_after_fails_the_calls_of_one_endpoint_and_leaves_the_backfill_to_the_other`.
