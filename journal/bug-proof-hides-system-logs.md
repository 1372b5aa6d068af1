# A new block was served as proven although two endpoints differed in its system logs

**Found by** running the rows of [disputed logs](disputed-logs.md) on new blocks.

**Symptom.** On Polygon's chain id, the first of two endpoints omits every system log. The backfill had found that out. Yet each new block with such a log was served without it, as `proven`, and rolled back later.
On an unknown chain, a false log outside the root was served the same way.

**Cause.** A proven block waits for no second read, but no root covers a system log.

**Fix.** With several endpoints and under `"rechecked"`, a new block of a chain with system logs is saved as unproven, so it waits for the query of each endpoint.
On the chains that are known to have them, that begins only once its endpoint has omitted a log.

| Option | Result |
|---|---|
| Only the blocks that show a log outside the root | The other endpoint's proven read then overruled the shown log, so the rechecker needed two further special cases. An omitted log is not covered |
| Every block of the known chains too | Not built. A second endpoint that trails by 4 s would refuse `latest` on Polygon without any fault |
| Lower the level of the read itself | A proven read whose query had failed then beat the one that showed the chain's first system log, and `first_system_log_comes_while_the_queries_of_one_endpoint_fail` was wrong |
| Begin with a finding that names a log | Wrong on one of two seeds |

**Cost.** Those chains then follow the head like one without a root: `latest` waits for the slower endpoint, and `proven_block` for the block check.

**What remains.** A first omission, which nothing has shown yet: the row `false_logs/first_endpoint_lacks_the_first_system_log_in_a_new_block`.

**Tests.** The rows `false_logs/first_endpoint_lacks_all_system_logs_of_polygon` and `system_event_of_a_new_block_is_served_beside_an_honest_endpoint`.
