# Without a rate limit, the audit took almost no samples

**Found by** an independent tester (a model).

**Symptom.** After a failover, queries with a topic began to lack half of the logs. The chain went `live` with 121,011 of 250,784 events, and the audit made 3 of about 2,580 calls.

**Cause.** A permit and all that were prefetched with it counted as one request toward the next sample. A request for a header could also prefetch permits,
which log queries then used, for an endpoint whose history had not been audited.

**Fix.** Prefetched permits count. None are granted before the history audit, or while the samples after a finding are due.

**Cost.** The documented share of audit calls, now also on unlimited providers.

**Test.** `test_prefetched_permits_count_toward_the_next_sample`.
