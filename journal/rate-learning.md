# Learning a rate limit

All workers share one limit that nobody configured. The leader's pool paces every call, so one controller sees all refusals.
Figures come from `tests/rpc/rate_model.py`: 120 simulated seconds from a cold start, 100 ms latency, a limit of 150 calls a
second. Each cell is the share of the limit that was used, then the share of the calls refused.

| Provider | First version | Final |
|---|---|---|
| Token bucket, 1 s of burst | 1.00, 0.4% | 1.00, 0.4% |
| The same with `Retry-After: 1` | 0.99, 0.6% | 0.99, 0.4% |
| The same with 600 ms latency | 0.98, 3.5% | 0.99, 1.6% |
| The same with 1% of calls refused at random | 0.22, 1.1% | 0.95 to 1.00, 1.7% |
| Token bucket, 0.1 s of burst | 0.96, 0.2% | 0.93, 0.1% |
| Token bucket, 10 s of burst | 1.07, 6.4% | 1.07, 2.1% |
| Fixed window of 1 s | 0.94, 0.4% | 0.92, 0.5% |
| The same with `Retry-After: 1` | 0.88, 0.4% | 0.87, 0.5% |
| Fixed window of 60 s | 1.00, 57% | 1.00, 18% |

At 5 calls a second about 2% are refused. With 10% random refusals only half of the limit is used.

## The design

Halving on each refusal would average 75% of the limit. But a bucket is empty at every refusal, so the calls accepted between
two refusals give the limit almost exactly. The rate resumes at 95% of that and creeps up over a period that grows to 10 seconds
or 200 calls. The bucket stores what the slow part leaves unused.

Slow start adds 3 calls a second per accepted call, so a silent endpoint does not ramp. With 400 callers and 100 ms latency
the real pool granted 52, 557, 3,337 and 3,982 permits in its first four seconds, at about 48 µs of CPU each, callers included.

## What failed

- **Counting successes as they are reported.** With high latency most accepted calls are still in flight when the refusal
  arrives. The count now comes from the sequence number of the refused grant.
- **Never lowering the estimate by more than 30%.** After a large burst allowance, slow start ends 25 times too high and took many
  rounds of refusals to come down.
- **A short period whenever two estimates differed by 25%.** With `Retry-After` the bucket refills during the pause, and the
  estimate cycled between 150 and 270 forever, with 2.3% refused.
- **Trusting a tiny estimate.** A refusal in the spent part of a fixed window measured 5 calls a second under a limit of 1,000,
  and recovery took 48 seconds. Such a result now restarts slow start.
- **Reacting to every refusal.** Random ones drove the rate to a fifth of the limit. Isolated refusals now raise a noise share, and
  a cumulative sum reacts only to the excess.
- **Treating every stated delay as costly.** Infura states the fraction of a second until its bucket holds the call. That turned off
  the quick retest of an imprecise estimate, so three refused batches at the start left the rate at 3 of 8 calls a second for 30 s.
  A delay under 1 s now counts as none. In the model, the worst of 24 seeds rose from 0.74, 0.88 and 0.90 to 0.96, 0.98 and 0.99
  at 4, 8 and 12 calls a second. Counting half of a refused batch as available added 0.005 at most, with more refusals, and is not used.
- **Resuming closer to the refused rate**, at 96 or 98% of it instead of 92%. A fixed window gained 1 to 4 points and a small bucket
  at most 2, but a token bucket with `Retry-After` refused up to 2.7% of the calls instead of 0.7%. Not used. A bucket with 0.1 s of
  burst stays the weakest case: at 4 to 25 calls a second, 65 to 80% of the limit is used.

## A limit that is lifted

An independent tester (a model) saw `latest` refused for up to 65 s after a low limit had ended. The rate left the old estimate only after six periods without a refusal, although the previous cycles had all ended within three.
Now a cycle that outlasts the last two runs five times as fast. In the model, with 13 moments of the change for each limit:

| Old limit | Median seconds until four times that rate, before | After |
|---|---|---|
| 2 | 626 | 284 |
| 6 | 166 | 64 |
| 30 | 54 | 26 |
| 150 | 52 | 24 |

Under 56 constant limits of seven kinds, no used share fell by more than 0.005, and no refused share rose by more than 0.001. Ten times as fast gained 4 s more at 30, but a fixed window of 150 calls with `Retry-After` fell from 0.865 to 0.82.
What remains is the cycle itself, which is long at a low rate so that few calls are refused. The test is `test_leaves_a_limit_that_was_lifted`. That cycle has [since been shortened](bug-learned-rate-outlasts-its-limit.md).
