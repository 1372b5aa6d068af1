# `latest` was refused without a `stall_reason`

**Found** by earlier measurements: behind a slow provider, beside an endpoint with 3 calls a second, and while a new leader waited for a hanging endpoint. The status said `backfilling`, or blamed the leader.

**Cause.** The head's reasons came from recorded errors, and these cases have none.

**Fix.** `head/stall_monitor.py` applies the readers' rule to the leader's own reports. If no head was readable for 10 s near the tip, it names the last error, or each endpoint's latency, rate and lag.
It also names an endpoint whose first poll is missing, and a head that does not link. A conflict far above a catch-up that advances is no stall.

**The endpoint with a low rate.** Its second read asked for a header that the next poll was about to show. Up to 5 calls a second, it now waits for that poll. One run each in virtual time, with 2 s blocks and no usable root:

| Calls a second | Refused before | Now |
|---|---|---|
| 5 | 9% | 0% |
| 4 | 59% | 36% |
| 3 | 95% | 88% |
| 3, without its block check | 36% | 25% |

The rest is arithmetic: the polls, the second and the third read need about 6 calls for each block. A provider with 2.5 s of latency stays refused too, since a poll and one read take over 4 s. Only a request for a block that is not known yet would help.

**Tests.** `tests/coordinator/test_head_stall_reasons.py`, and the rows `second_read_keeps_up_beside_an_endpoint_with_*`, of which that with 3 calls is an expected failure.
