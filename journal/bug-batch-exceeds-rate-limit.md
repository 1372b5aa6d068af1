# A batch could exceed max_requests_per_second

**Found by** an independent tester (a model): 3 calls in one request at a limit of 2, and 7 in a second at a limit of 5.

**Cause.** A range query with its checks may have more calls than its permit. The further permits were collected over time, and all calls then sent at once.

**Fix.** Each part is sent when its permit arrives. That wait also respects a `Retry-After`.

**Cost.** Under a low configured limit, a query and its checks may be in separate requests, as on an endpoint without batches.

**Test.** `test_batch_over_the_configured_limit_is_split`.
