# Sizing rate-limited tasks by the calls that they make

A third pass over the floor, after [floor-accounting.md](floor-accounting.md), under one condition: no check may be dropped, weakened or postponed.
**It removes one cause of slow runs on the row with many children, and gains nothing measurable on the others. Every target is still missed.**

## Accounting

`benchmarks/floor_accounting.py` runs a whole row in virtual time, and attributes each call to the function that has caused it. Cells are shares of the floor, at about 100 calls a second
with three workers, from single runs of seed 1 at 4f4c0cae. Runs of one seed differ by about 0.02. Real processes add about 0.03 for their start. `results-10000` was too slow to account for.

```sh
python -m benchmarks.floor_accounting --rows blocks-2000 blocks-10-quiet results-1000 children-180000 --seed 1 --jobs 4
```

| | `blocks-2000` | `blocks-10-quiet` | `results-1000` | `children-180000` | The same, afterwards |
|---|---|---|---|---|---|
| Forward queries, answered | 1.046 | 1.281 | 1.179 | 1.397 | 1.265 |
| Refused for their size | 0.002 | 0.001 | 0.068 | 0.181 | 0.175 |
| Second reads and bridges | 0.210 | 0.416 | 0.010 | 0.067 | 0.001 |
| Checks of gaps | 0.068 | 0.101 | 0.009 | 0.031 | 0.003 |
| Headers of records | 0.081 | 0.122 | 0.019 | 0.027 | 0.015 |
| Admission: abrupt stops | 0.023 | 0 | 0.090 | 0.141 | 0.117 |
| Admission: history, shapes and random samples | 0.031 | 0.015 | 0.020 | 0.026 | 0.022 |
| Samples for sentinels and for the progress estimate | 0.010 | 0.008 | 0.011 | 0.012 | 0.018 |
| Discovery | 0.001 | 0 | 0.002 | 0.076 | 0.077 |
| Repetitions for late caps, cancelled hedges, whole blocks | 0.017 | 0.015 | 0.020 | 0.019 | 0.016 |
| Head | 0.036 | 0.045 | 0.027 | 0.051 | 0.040 |
| Idle: first 10 s, middle, last 10 s | 0.002, 0.023, 0.020 | 0.014, 0.029, 0.040 | 0.004, 0.001, 0 | 0.004, 0.002, 0.005 | 0.004, 0, 0 |
| **Time** | **1.566** | **2.087** | **1.453** | **2.038** | **1.745** |

The last column has the first change below. Under a range cap one scan already serves children and events: discovery is 0.001.

## The scheduler's density was not measured

The scheduler took a task's *estimate* of its calls per block, which follows the last response, and multiplied it by the blocks scanned since the previous status.
A burst just after 50,000 empty blocks thus counted as 50,000 dense ones. In `children-180000` one task reported 315,000 remaining calls on a chain with a floor of 8,100, and was halved seven times in 0.1 s.
The next 15 s had over 20 tasks of 12,000 to 50,000 blocks instead of one, each with up to 21 filters to start and end.

## Each change

| Change | Measured |
|---|---|
| A task reports the calls that it has made, and the density is those over its scanned blocks. Under a rate limit it is not oversized before it has made a task's calls | `children-180000`: 2.038 to 1.745. `results-1000`: 1.453 to 1.446, within the noise |
| A task with tiers changes to other tiers only for a tenth fewer calls, not 2%. A change discards what 100 filters have read ahead, and the estimates differ by the noise of the topic shares | `children-180000`, seed 2: 1.850 to 1.738. No gain on seeds without such a change |
| The filters of a task share the receipts of a gap, if those reproduce the root | `children-180000`: 251 such calls to 120, which is 0.016 |
| Under a range cap a finished task pays for the next split, and 2 GiB may wait for the frontier however few the workers. With three, a gap had stayed unleased for 12 s | Not separated. Idle time of `blocks-2000`: 0.045 before, and 0.036 on another seed. Its time is unchanged |

## What failed

Cells of `results-1000` are its forward and refused queries, 1.25 to 1.26 without the variant.

| Variant | Result |
|---|---|
| A last tier of the topics that always come with another event of their transaction, such as `Sync` | 1.28 and 1.29. That tier's responses held up to 978 logs, but the others were refused more often. With residuals of its own: 1.29 |
| Topic shares averaged over 32 samples instead of about 4, since some plans are chosen inside a burst | 1.255 and 1.246 |
| The density after a response limited to twice that of its last 16 logs | 1.251 and 1.242. `children-180000`: 1.435 against 1.440 |
| No further tasks until 400 calls are accepted, not 100, so that fewer short ones precede the limit | 1.249 and 1.262 |
| Splits after a quarter of the unused calls | Idle time of `blocks-10-quiet` 0.083 to 0.029, in one run with the first change. `results-1000` was split ten times for no gain, so only the rule for finished tasks was kept |

**Wrong guess.** The head's 300 calls seemed to wait for the pacing to end, while the last task sent its checks one by one. They wait for the discovery frontier, which under one scan arrives with the last task.

## End to end

Time over the floor with real processes and exact digests, on three fresh seeds for each pair of columns. The two versions of a pair ran at the same time.

| Row | Idle 32 cores | 311ec84 | Four saturated cores of a shared machine | 4f4c0cae |
|---|---|---|---|---|
| `blocks-2000` | 1.52, 1.59, 1.69 | 1.63, 1.66, 1.69 | 1.55, 1.66, 1.84 | 1.66, 1.64, 1.78 |
| `results-1000` | 1.48, 1.54, 1.54 | 1.58, 1.64, 1.56 | 1.55, 1.54, 1.56 | 1.54, 1.53, 1.56 |
| `results-10000`, in calls | 1.42, 1.38, 1.40 | 1.46, 1.51, 1.43 | Not run | |
| `children-180000` | 1.83, 2.00, 1.76 | 2.31, 2.45, 2.51 | 2.30, 1.95, 2.03 | 2.00, 1.94, 2.63 |
| `blocks-10-quiet` | 2.08, 2.01, 2.03 | 2.24, 2.11, 2.19 | 2.03, 2.13, 2.08 | 2.01, 2.11, 2.11 |

Against 4f4c0cae no gain is established: `children-180000` was once much faster, once equal and once slower. Its earlier runs on idle cores took 1.78 to 2.25.
The slower run (seed 721486017) made 1.83 floors of backfill calls, and under 1.5 in virtual time. `blocks-2000` at 4f4c0cae once took 1.95 with eight jobs on four cores, and 1.61 on the same seed with four.
So a shortage of CPU time costs calls too. The cause was not found.

On the idle machine admission took 0.02 to 0.28 of the floor. Most of it is the abrupt stops, which grow with the history, so the target of 200 fixed calls stays missed.

## What stands in the way

| Row | With no fixed calls and no idle rate | Target | The rest is |
|---|---|---|---|
| `blocks-2000` | 1.41 | 1.2 | Forward queries and second reads alone are 1.26. Of 506 clusters of logs that need a header, 469 are over a range from the next log |
| `blocks-10-quiet` | 1.92 | 1.85 | Forward queries and second reads are 1.70. Of 846 clusters, 792 are out of a padded query's reach |
| `results-1000` | 1.37 | 1.3 | Full responses at 1.25, of which about 0.025 repeat round counts, and the abrupt stops |
| `children-180000` | 1.65 | 1.5 | Full responses at 1.44, with the second read of the creation logs. Discovery and the abrupt stops |

Each option that remains gives up a check, or gains little. The gains are estimates.

| Option | Gain | Why not |
|---|---|---|
| Test an abrupt stop once for all filters of a task, over six spacings of their merged logs | 0.05 under a result cap | A hole of one filter passes if the others stop honestly at the same block. Today it is refused |
| Read the creation logs once | 0.06 with 180,000 children | The second read finds a child that discovery has missed |
| Run all tasks under a range cap in one worker, where each one's repeated logs are checks for the others | 0.035 to 0.07 | No check is lost, since they share their connections. But their windows then share one memory budget, and one crash loses them all |
| Link the head's headers before the frontier arrives | 0.016 under a range cap | |
