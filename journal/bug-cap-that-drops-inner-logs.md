# A hidden result cap that drops logs of inner blocks lost events

**Found by** an independent tester (a model). The provider kept the first N logs by address, and returned them sorted by block. With
N = 1,000 on half of the calls, 11 of 19 backfills ended `complete` with events missing, one with 2,895 of 12,226. With N = 199 on every
call and a silent limit on addresses, 1 to 13 of 6,006 were missing.

**Cause.** `RangeProof` assumed that a cut response in block order is a prefix or a suffix. So it distrusted only the ends of a
response whose count suggested a cap, and accepted the span between its first and its last log.

**Fix.** `is_arbitrary_subset` now also holds for an ordered response whose count may equal a cap: the endpoint's largest so far, a round
one, or `truncation_count`. Such a response proves nothing, as an unordered one already did, and half its range is requested again.
If it proves to be cut, its count becomes the endpoint's result limit. Then 12 of 12 runs of the tester's two cases were exact.

**Cost.** `provider_floor.py --seed 81723 --floor-seconds 8`, one run each on a busy machine. The earlier build also lacks some other fixes.

| Row | `eth_getLogs` before | After |
|---|---|---|
| `steps` | 2,552 | 2,813 |
| `range-cap-2000` | 2,889 | 3,069 |

This change alone raised the two call counts of `test_sentinel_events.py` from 701 to 771 and from 871 to 950. Their limits
rose from 750 to 786 and from 900 to 966 ([review](loosened-tests.md#check-of-two-call-budgets)).

**Test.** `tests/ingest/test_cap_order.py`.

**Rejected.** Trusting an endpoint once narrower responses have shown that it cuts only at an end. That would save most of the cost,
but proves nothing about the next response if the cap applies to only some calls or backends.

**Wrong guess.** That the new rule made a dense block without a header stall, by reading it by hash sooner. The earlier build stalls there too.

**Still open.**

- A cap that is not round, and that a larger response has exceeded, has no suspect count until one response is refuted. The `xfail` test shows it.
  Only reading every range twice would exclude it.
- The audit takes an omission between a response's logs for a fault of the range, and adds a `max_range` or `boundaries` workaround.
  That costs calls, but it also fetches the served blocks again, which is the only early defence in the case above.
- A regression in cost, found by an independent tester (a model) and attributed to this fix by reading. With a constant log rate and a round range cap,
  every count is round. One log a block took 683 `eth_getLogs` calls instead of 64 under a cap of 1,000 blocks, and 148 under one of 997. 100 logs a block without
  `eth_getBlockReceipts` took 5,531 calls of all methods instead of 149. No event was wrong, so the fix stays. Not tried: choosing range sizes whose
  expected count is not round. `test_constant_log_rate_costs_less_than_three_calls_per_range` is its `xfail` test.
