# A backfill repeated the same small queries forever

**Found by** `benchmarks/provider_faults.py`, seed 789928572, and again in 2 of 24 runs of it. The watermark stopped without a stall reason,
and stayed there after the faults had ended. A trace showed two queries in turn, over 800 times each, with 5 and 3 logs.

**Cause.** If an endpoint has sent unrequested logs, a response with at least `truncation_count` minus 8 logs may be an arbitrary subset, and
proves nothing. With a low count that includes responses with fewer than `MIN_HIDDEN_CAP` logs, which the planners expected to be usable.

- A bridge with such a response only narrowed the *forward* queries. They found no new log, so the same bridge followed.
- Two such forward responses close the window. But without a range cap, or after an omission, `_is_moving_forward` ignored that.

**Fix.** An unusable response for the gap at the frontier halves the width of the gap's queries. A closed window stops the forward queries on
every endpoint. Both change only which queries are sent, and not what counts as proof. Then 27 of 27 runs of the seed were exact.

**Cost.** Such an endpoint stays slow: up to about 500 range queries for 6 blocks with logs among 30,000.

**Tests.** `tests/ingest/test_low_truncation_count.py`. Each of the two changes has a test that hangs without it.

**Not done.** Ignoring a count below `MIN_HIDDEN_CAP` would save those calls. But removed and stray logs may count against a real cap.

**Wrong guess.** The seed's limit on topics, which neither test needs.
