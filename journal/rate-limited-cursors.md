# Few long cursors under a rate limit

## The problem

On bursty chains a backfill took 1.7 to 2.5 times the provider's floor. Earlier attempts had tuned the fetcher alone. This time the whole deployment
and the simulator ran on one event loop in virtual time (the harness of `tests/scenarios`), and every call was logged with its caller, range and result.
The rows are those of `benchmarks/provider_floor.py`. Cells are shares of the floor, from single runs at 50 calls a second and seed 1, with the rows shortened.

| Before | `results-1000` | `children-180000` | `blocks-2000` | `blocks-10-quiet` |
|---|---|---|---|---|
| Floor, calls | 3,355 | 4,143 | 4,101 | 3,281 |
| Forward queries, answered and refused | 1.27 | 1.64 | 1.05 | 1.28 |
| Repetitions for a hidden cap | 0.07 | 0.19 | 0.02 | 0.01 |
| Confirmations and bridges of gaps | 0.03 | 0.07 | 0.22 | 0.40 |
| Checks | 0.03 | 0.06 | 0.13 | 0.28 |
| Discovery | 0 | 0.13 | 0 | 0 |
| Headers that verify records | 0.06 | 0.21 | 0.10 | 0.13 |
| Admission | 0.29 | 0.64 | 0.08 | 0.05 |
| Head | 0.09 | 0.12 | 0.08 | 0.11 |
| Unused rate | 0 | 0.04 | 0.05 | 0.07 |
| Streams of one filter | 118 | 243 | 13 | 15 |

The leases showed why streams were short. A task was sized, and judged too long, by the density of its last response, so each burst halved it several
times. And any second with 12% of the rate unused caused a split, whatever that cost.

Admission and the verification of records have their own entries. The rest follows.

## Each change

Each gain is the change in its own group of calls, between single runs on one seed. Runs of one seed differ by about 0.02.

| Change | Measured |
|---|---|
| A response that fills the stated cap within its hint is not repeated | Repetitions: `results-1000` 0.068 to 0.020, `children-180000` 0.189 to 0.030 |
| Tasks of 1,536 calls by a mean density, and a split only once as many calls have gone unused as it costs | `results-1000`: 118 streams to 35; forward queries, gaps and checks 1.32 to 1.24. `children-180000`: 243 to 129; 1.76 to 1.60 |
| A window of 512 queries instead of 128 | Checks: `blocks-10-quiet` 0.28 to 0.13, `blocks-2000` 0.13 to 0.07, with the row above. It now grows to 512, see below |
| A bridge with a round count no longer discards the window | Forward queries of `blocks-2000`, with the long window: 1.20 to 1.02 |
| Tiers within each of many lists, predicted from the sum of their own lower tiers | Calls per full response of `children-180000`: 1.61 to 1.45 |
| A fourth tier | `results-1000`: 1.244 to 1.231, within the noise. Offline, 1.21 to 1.18 |
| Filters lead by up to three more responses | Unused rate of `children-180000`: 0.19 with one more, 0.05 with three |
| The gap after a burst in a forward batch is confirmed at once, and barely started tasks are cancelled when the limit shows | Checks of `blocks-2000`: 0.125 to 0.078, for both together. The cancelled calls are about 0.02 |
| Short tasks are split too while the rate stays idle | `results-1000` with 400 ms of latency: 86 s to 82 s |

Not measured alone: the head's calls fill the end of the backfill; under a range cap, discovery is a separate pass only from a mean of 33 calls a range,
not from one response's 12; and the longest task is split first even before its first status.

The rule for splits is that of renting or buying: whether the rate stays idle is unknown, so paying once the loss equals the price costs at most twice the best choice.

## What failed

- **Anchoring a query only if its response probably has a later log.** Forward queries of `blocks-10-quiet` fell by 0.06 and bridges rose by as much: 1.691 against 1.693,
  and 1.920 against 1.927 on a sparser chain. Fewer overlaps also needed more headers.
- **Tiers within lists had failed before** ([topic-tiers.md](topic-tiers.md)), and the creation events were blamed. But a filter was predicted from the eight partitions
  that were furthest ahead, which among 99 need not include its own list's.
- **A regression on each topic** instead of a ratio for each source. Offline it gains 0.02 to 0.05 on `children-180000` and nothing on `results-1000`. Not built.
- **A first window of 512 queries** proved nothing between two faults 14 s apart, which a test of slow progress found. The window now grows with what it has proven.
- **A task's last checks in one batch**, to spare 22 round trips. With 400 ms of latency `blocks-2000` took 104 s against 95 s, in a run that also split shorter tasks.
- **Tiers under a range cap** cost a call for each filter and range once the logs turn sparse. They now need two calls a range for each filter, read no window, and are reviewed after each range.

## Rejected, since a check would be lost

| Option | Gain | What it would lose |
|---|---|---|
| Read creation logs once | About 0.07 with 180,000 children, else nothing | The second read finds a child that discovery has missed before any event is served |
| Leave the second confirmations to the recheck | 0.2 on `blocks-2000`, 0.4 on `blocks-10-quiet` | One wrong `[]` would be served |
| Share checks between tasks | Up to 0.06 | A balancer may keep one worker's connections on the faulty backend, and another worker's checks would vouch for it |
| Trust an isolated log that two responses have shown, without its header | 0.07 to 0.13 | The certainty that it is of the followed chain |
| Fewer counts are round | 0.01 | Hidden caps such as 850 |

Checks were not shared between the filters of a task either: with few streams they cost under 0.02 wherever a task has several filters.

## Where the rest goes

Full rows in virtual time, at 100 calls a second and seed 2, single runs.

| | `results-1000` | `children-180000` | `blocks-2000` | `blocks-10-quiet` |
|---|---|---|---|---|
| Forward queries, answered and refused | 1.23 | 1.46 | 1.06 | 1.31 |
| Repetitions for a hidden cap | 0.02 | 0.02 | 0.02 | 0.01 |
| Confirmations and bridges of gaps | 0 | 0.02 | 0.20 | 0.40 |
| Checks | 0 | 0 | 0.08 | 0.11 |
| Discovery | 0 | 0.07 | 0 | 0 |
| Headers that verify records | 0.02 | 0.03 | 0.07 | 0.14 |
| Admission and sentinel samples | 0.04 | 0.05 | 0.04 | 0.02 |
| Head | 0.03 | 0.05 | 0.04 | 0.04 |
| Unused rate | 0.02 | 0.07 | 0.03 | 0.03 |
| **Time** | **1.38** | **1.79** | **1.56** | **2.08** |
| Target | 1.3 | 1.5 | 1.2 | 1.85 |

- Under a result cap the forecast is near its bound. Offline, with all lower tiers known and the best constant fill, four tiers take 1.18 at 1,000 results and 1.36 at 500, before overlaps and task ends.
- A sixth of `blocks-2000` has about one log in a range, and no other contract's logs to serve as sentinels. Those ranges are read twice, so 1.2 is below what the proof allows there.
- Under a 10-block cap, the repeated log and the block before it take at least two blocks of each query.
- With 400 ms of latency, about 12 s pass before the first tasks run, and a task's last 22 checks take 9 s. Both are fixed costs.

## End to end

**Every target is missed.** These are real processes with exact digests, four runs at a time on a shared machine at a load average of 40 to 100 on 32 cores:

```
python benchmarks/provider_floor.py --floor-seconds 80 --runs 2 --jobs 4 --executable NEW OLD
```

The seeds are 9001, 522297501 and 522297502. For the first, the two versions ran 40 minutes apart, and the new one lacked the last changes. `results-10000` ran once,
with seed 694334896 and a floor of 170 s.

| Row | Floor, calls | Target | Time over the floor | At 311ec84 | Calls over the floor | At 311ec84 |
|---|---|---|---|---|---|---|
| `blocks-2000` | 8,200 | 1.2 | 1.61, 1.43, 1.57 | 1.75, 1.53, 1.62 | 1.54, 1.39, 1.52 | 1.65, 1.50, 1.57 |
| `results-1000` | 8,400 | 1.3 | 1.46, 1.44, 1.51 | 1.71, 1.62, 1.61 | 1.39, 1.43, 1.44 | 1.64, 1.56, 1.56 |
| `results-10000` | 8,100 | 1.2 in calls | 1.36 | 1.48 | 1.34 | 1.46 |
| `children-180000` | 8,100 | 1.5 | 1.75, 1.70, 1.83 | 2.52, 2.45, 2.46 | 1.68, 1.67, 1.81 | 2.44, 2.37, 2.42 |
| `blocks-10-quiet` | 8,200 | 1.85 | 2.06, 1.96, 2.08 | 2.15, 2.07, 2.09 | 1.96, 1.92, 2.01 | 2.10, 2.05, 2.07 |

- The start of the processes and the unused rate add 0.01 to 0.10 to the calls.
- In the last two seeds, admission tested each empty epoch once for each tier. That was 0.05 on `results-1000` in virtual time, and has been changed since.
- The gain under a range cap is small, since most of the excess there is the proof itself: second confirmations, their checks, and a header for each isolated log.
- 311ec84 is nearer to the floor on these rows than on the separately written chains from which the targets come (1.95 to 3.2). Those were not available for these runs.
