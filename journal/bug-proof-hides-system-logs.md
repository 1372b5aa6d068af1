# A new block was served as proven although two endpoints differed in its system logs

**Found by** running the rows of [disputed logs](disputed-logs.md) on new blocks.

**Symptom.** On Polygon's chain id, the first of two endpoints omits every system log. The backfill had found that out. Yet each new block with such a log was served without it, as `proven`, and rolled back later.
On an unknown chain, a false log outside the root was served the same way.

**Cause.** A proven block waits for no second read, but no root covers a system log.

**Fix.** With several endpoints and under `"rechecked"`, a new block of a chain with system logs is saved as unproven, so it waits for the query of each endpoint.
That applies once its endpoint has omitted a log, and on a chain that is not known to have system logs also to a read that shows one.

| Option | Result |
|---|---|
| Every block of an unknown chain with system logs | Built first. An independent tester (a model) saw `latest` refused for 54 s of 60 beside an honest endpoint with 2 s of latency, against 3 s before. Now it is 5 s |
| Every block of the known chains too | Not built. A second endpoint that trails by 4 s would refuse `latest` on Polygon without any fault |
| Lower the level of the read itself | A proven read whose query had failed then beat the one that showed the chain's first system log, and `first_system_log_comes_while_the_queries_of_one_endpoint_fail` was wrong |
| Begin with a finding that names a log | Wrong on one of two seeds |

**Cost.** For those blocks, `latest` waits for the slower endpoint, and `proven_block` for the block check.

**What remains.** A first omission, which nothing has shown yet: the row `false_logs/first_endpoint_lacks_the_first_system_log_in_a_new_block`.

**Tests.** The rows `false_logs/first_endpoint_lacks_all_system_logs_of_polygon`, `old_system_log_delays_no_new_block_beside_a_slow_endpoint` and `system_event_of_a_new_block_is_served_beside_an_honest_endpoint`.
