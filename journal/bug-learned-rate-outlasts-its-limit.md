# A learned rate kept `latest` refused long after the limit had ended

**Found** by independent testers (models), three times: after one of two endpoints had answered every log query with 429 for 15 s, after a low limit with frequent reorgs, and as a rate that took 6 minutes to leave 2 calls a second.

**Cause.** One, for all three. A learned limit is tested once in a cycle, whose period was at least 200 calls so that few are refused. An endpoint that refuses one method and serves the others
drives the estimate down to 1 or 2 calls a second, which is less than the head needs. The trace showed 48 s of paced calls without any refusal before the slow start began again, and then 2 s until the head was live.

**Fix.** Once `latest` has been refused for 5 s, the period is 1.5 s, until 20 s after that has ended. A refusal with a `Retry-After` of 1 s or more keeps ten times that delay. Apart from this, no period exceeds 25 s unless a `Retry-After` asks for it.

The last second in which `latest` was refused, counted from the end of the fault. Virtual time, one run each:

| Fault | Before | Now |
|---|---|---|
| One of two endpoints refuses log queries for 10, 15, 17 or 25 s, without a usable root | 28, 58, 56, 49 | 11, 12, 10, 0 |
| The only endpoint does so for 15 s, with and without a root | 21, 50 | 9, 11 |
| A limit of 3 calls a second with 2 s blocks, four seeds | Over 50 in each | 0 to 7 |

Those first two rows predate the 20 s. With it, the tester's script on real processes gave 8 to 12 s for eight faults of 11 to 18 s, against 14, 25, 50 and over 54 s before.

**Cost.** Under a limit that lasts and refuses `latest`, more calls are refused. In `tests/rpc/rate_model.py`, as the used share of the limit and the refused share of the calls:

| Provider | Before | Period of at most 25 s | Period of 1.5 s |
|---|---|---|---|
| Token bucket, 1 call a second | 0.91, 4.0% | 0.90, 5.4% | 0.75, 24% |
| Token bucket, 3 | 0.98, 0.8% | 0.99, 1.2% | 1.00, 9.0% |
| Token bucket, 30 | 1.00, 0.4% | The same | 1.00, 1.2% |
| Fixed window of 1 s, 30 | 0.95, 1.1% | The same | 0.92, 1.7% |

With 12 s blocks and a lasting limit of 2 calls a second, `latest` was refused in 8% of the seconds against 7%, and in one seed of four 46% against 23%. At 1.5 calls it was 53 to 68% against 60 to 94%.

**What failed.**

- The short period also after a `Retry-After` of 1 s. A fixed window then gave 74% of its limit instead of 87%, so a head that had fallen behind once might never catch up.
- The short period at the first refusal of `latest`. At 2 calls a second, each brief refusal then caused the next: 34% of the seconds against 6%.
- The short period only while `latest` is refused. Each readable moment restarted the 5 s, so on real processes the refusals came and went for 20 to 30 s.
- At least four calls in a period. That halves the refusals at 1 call a second, but the estimate falls to about that in the first fault above, and the recovery took up to 25 s.

**Tests.** The two of a shortened period in `tests/rpc/test_rate_limiter.py`, and `check_watermark_is_at_the_head_within_15_seconds_after_a_low_rate_limit_has_ended` in `tests/end_to_end/status_cases.py`.
