# A hidden result cap that drops logs of inner blocks loses events (open)

**Found by** an independent tester (a model). The provider kept the first N logs by address, and returned them sorted by block. With
N = 1,000 on half of the calls, 11 of 19 backfills ended `complete` with events missing, one with 2,895 of 12,226. With N = 199 on every
call and a silent limit on addresses, 1 to 13 of 6,006 were missing.

**Cause.** `RangeProof` assumes that a cut response in block order is a prefix or a suffix. So it distrusts only the ends of a
response whose count suggests a cap, and accepts the span between its first and its last log.

**An attempt, undone** (96b32a0). An ordered response proved nothing if its count was the endpoint's largest so far, a round one, or `truncation_count`,
and half its range was requested again. Then 12 of 12 runs of the tester's two cases were exact. But behind honest providers:

- The floor rows `steps` and `range-cap-2000` took 10% and 6% more `eth_getLogs` calls, in one run each.
- A constant log rate makes every count round. One log a block took 683 calls instead of 64, and 100 logs a block 5,531 instead of 149.
- Eight end-to-end tests failed. In four, an `apply` fetched about 30,000 to 43,000 events more than it needed, where 11,441 are allowed.

The loss is worse than these costs, but the eight tests could not be analyzed and reviewed before the attempt was undone.

**Not tried.** Keeping the suspect response and confirming it with one narrower query, and choosing widths whose expected count is not round.
Trusting an endpoint once it has cut only at an end is unsafe, since the cap may apply to only some calls or backends.
No rule on counts finds a cap that is not round and that a larger response has exceeded. That needs every range read twice.

The audit takes such an omission for a fault of the range, and adds a `max_range` or `boundaries` workaround, which also fetches the served blocks again.

**Tests.** `tests/ingest/test_cap_order.py`. The losses are expected failures, which are not strict since a sample of the audit may show the cap.
