# The remaining time of a backfill

## Problem

The estimate was the missing blocks over the blocks committed in the last 10 s. Density grows along a chain, so a
tenth of the way into a run it showed 10% to 30% of the true time.

## Options

Each figure is the factor between the estimate and the truth: the median over a run of about 100 s, then the 90th
percentile. The runs had a rate limit, and the estimate by blocks was computed from `saved_fraction` in the same run.

| Run | By blocks | By calls |
|---|---|---|
| `demo`, seed 21 | 2.16, 109 | 1.66, 5.6 |
| `demo`, seed 22 | 4.31, 650 | 2.70, 6.0 |
| `demo` with a cap of 1,000 results, seed 23 | 1.44, 4.6 | 1.08, 1.3 |
| The same, seed 24 | 1.42, 5.7 | 1.11, 1.4 |
| `range-cap`, seed 25 | 1.12, 1.7 | 1.07, 1.8 |

- **By calls.** Unfetched blocks times the calls per block that the nearest tasks measure, over the rate of
  calls. It follows the density at once, and holds under a range cap too.
- **Blocks weighted by factory creations** (commit c874f14). In a model with 1,024 windows it halved the early error.
  On the cluster it was worse than blocks: 3.47, 6.50 and 1.93 against 2.88, 4.57 and 1.81. Discovery writes about four
  records for a million blocks, which is too coarse, and the longer window lagged more.
- **Extrapolating the growth**, replayed on recorded runs: a little better on two, and worse on two.

## Sampling ahead (chosen)

On chains with sudden steps, the estimate by calls showed 4 s with 94 s left. The leader now counts about 100 logs in the middle of
the widest unmeasured range: 8 times, or once per 100 expected responses, and at most 256 times. Work is the fewest calls that a
range needs under the caps. The time left is the work left over the rate at which it fell, with both ends of the window valued by
the current profile. So no overhead has to be modelled.

Share of the readings within a factor of 2, after the first fifth of runs of 48 to 110 s (`benchmarks/progress_accuracy.py`):

| Row | Runs |
|---|---|
| `steps` | 95%, 96%, 91% |
| `false-positives` | 89%, 93%, 95% |
| `rare-events-quiet`, `rare-events-active` | 96%, 92% |
| `range-cap-2000` | 47%, 71%; with scanned but unproven blocks counted: 85%, 82% |
| `range-cap-10-quiet` | 60% |

Under a range cap, tasks alternate between scanning and proving, and the proving shows no progress. A window of the whole run,
instead of its second half, raised `range-cap-2000` to 94% but lowered `steps` to 58% (one run each). In `range-cap-10-quiet` the
first task reports nothing for 14 s, so there is no estimate until after a fifth of the time.

## Two stages under a range cap

Tasks now report their scan with each heartbeat, a scanned block counts half until it is proven, and under a range cap the window is the whole run.
With those three, runs of 42 to 73 s gave 90% on `range-cap-2000`, 89% on `range-cap-10-active` and 77% on `range-cap-10-quiet`, which had 46%.
Many of the other readings were in the last seconds, so the follower's headers are added. Runs of 118 to 147 s then gave 99% on `steps`, 99% on
`range-cap-2000` and 82% on `range-cap-10-quiet`, whose estimate in the shorter run was about twice the truth until the first ranges were proven. One seed each.

## Until the chain is live

An independent tester (a model) found the estimate 3 to 6 times too short at 10 calls a second, and 113 s at "99.9%". The rate alternated between 0 and twice the truth, and the percentage fell from 72 to 58.

| Was missing | Now |
|---|---|
| The recheck, which takes about as many calls as the fetch, in turns of 15 to 45 s | It is part of the work, once for each endpoint. Without a rate limit it may stay slower than the fetch, so its own pace is a lower bound of the time |
| The follower's logs. Only its headers were counted | 1 call for a block's header and up to 1.5 for its logs, less the share of the rate that new blocks take, times the slowdown that it has shown |
| Fetched rows. A record comes only every 45 s | The rate counts them, over half of the backfill so far and at most 2 minutes |
| A memory of the percentage | If a sample shows that it was too high, it rises at half the pace until the estimate has reached it. Only a loss of saved work lowers it |

**Wrong guess.** That memory first kept the earliest estimate, which knew only the sparse start of the chain: 31% after 15 s of 570. While a fifth of the chain has no sample, the density is now taken to grow linearly.
Once the fetch has ended, the recheck's pace says nothing, because the follower takes most of a limited rate: that ETA was up to three times too long. The recheck's calls are now priced as during the fetch, and the follower's time is added. That helps short runs, and not long ones. Only the rows of 10 calls a second below have that change.

Real processes on a loaded machine, by `python -m benchmarks.progress_accuracy`, with the `demo` profile at a scale of 0.3. The share is of the readings after the first fifth:

| Calls a second | Result cap | Seeds | Seconds | ETAs within a factor of 2 | Median over the truth |
|---|---|---|---|---|---|
| 10 | 1,000 | 21, 22 | 578, 578 | 71%, 89% | 0.68, 0.60 |
| 25 | 1,000 | 21, 22 | 182, 189 | 100%, 97% | 0.94, 0.84 |
| 10 | 10,000 | 23 to 26 | 102 to 113 | 93 to 100% | 0.80 to 1.12 |
| 5 | 10,000 | 23, 24 | 392, 399 | 10%, 44% | 0.36, 0.48 |
| No limit, at a scale of 5 | 10,000 | 25 | 85 | 95% | 1.36 |

At 5 calls a second the follower needs nearly the whole rate for new blocks and their reorgs, so the length of its catch-up is mostly chance. It is often `stalled` then, and those readings have no ETA and count as misses.
The percentage fell only in the run without a limit, by one point. The likely cause was the status's share of blocks before the leader's first estimate, which now is 0.
