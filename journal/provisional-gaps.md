# The recheck as the last confirmation of a gap

**Problem.** With one endpoint the default made 2.6 to 3.2 floors of calls, where two reads need 2. The plan was to let the recheck confirm each gap and count, in place of further queries in the first read.
**It gains 0.1 of a floor under a range cap, 0.5 on a quiet chain, and nothing under a result cap. All three targets are missed.**

**Decision: removed.** Commit 0ad88575 built it, 7841cd7a is its last version, and 1885babf removes it. Net of the recheck's repetitions it saved 0.07 of a floor on `blocks-2000`, which is 3% of the time, and 13% on a quiet chain. Against that:

- Two wrong responses lost an isolated log, where three were needed before. An independent tester (a model) [showed that](bug-cache-repeats-a-gap-response.md) within half an hour, and a [second regression](bug-provisional-mark-outside-a-source.md). Both were fixed, but only for a task's first 51 responses does the recheck make up for the missing read.
- If the provider pruned such blocks before their recheck, lowering the level no longer ended the stall.
- Every rule that asks whether a block may be served needed to know of a level below `fetched`.

The three other changes under "Each change" stay, and so do the recheck's [starts at round numbers](anchored-gaps.md). The row `isolated_logs/two_responses_omit_an_isolated_log` keeps the three reads. The rest of this entry describes the removed design, whose figures are the columns "After".

## Accounting

`python -m benchmarks.floor_accounting --rows blocks-2000 results-1000 children-180000 --seed 11 --runs 2 --floor-seconds 60`. Shares of the floor, as the mean of two seeds. Before is 850cc974.

| | `blocks-2000` | After | `results-1000` | `children-180000` | After |
|---|---|---|---|---|---|
| Forward queries, and those refused for their size | 1.06 | 1.06 | 1.27 | 1.46 | 1.47 |
| Second reads, bridges and anchor queries | 0.22 | 0.10 | 0.01 | 0.02 | 0.03 |
| Checks of gaps | 0.08 | 0.08 | 0.01 | 0.01 | 0.02 |
| Repetitions for late caps | 0.01 | 0.01 | 0.01 | 0.01 | 0.01 |
| Headers of records and of reports | 0.10 | 0.10 | 0.04 | 0.03 | 0.03 |
| Admission: abrupt stops | 0.02 | 0.01 | 0.08 | 0.19 | 0.19 |
| Other admission, samples and discovery | 0.04 | 0.04 | 0.03 | 0.11 | 0.11 |
| The recheck | 1.10 | 1.11 | 1.07 | 1.22 | 1.16 |
| Head, cancelled hedges, whole blocks | 0.06 | 0.06 | 0.07 | 0.08 | 0.08 |
| Idle | 0.03 | 0.03 | 0.04 | 0.01 | 0.01 |
| **Time** | **2.71** | **2.61** | **2.61** | **3.14** | **3.10** |
| Target | | 2.2 | 2.25 | | 2.5 |

**Wrong guess.** Under a result cap the first read's confirmations are 0.03, or 0.05 with the round counts. Its excess is the forecast: it cannot know how many blocks fill a response.

## The rule

A gap needs two confirmations with [checks](sudden-faults.md) between them. The first read now makes one and the checks, and marks the record as *provisional*. The recheck is the other.

| What can go wrong | What prevents it |
|---|---|
| A lowered level, `recheck = false` or a restore serves the blocks | The mark is in the record's log entry. No level passes it, a recheck is due whatever the config says, and no source is copied from such blocks |
| An older process ignores the mark | Format 6. A process that already runs can decode neither the entry nor a checkpoint |
| Two reads are wrong more often than three | With 22 checks, three are wrong at 10^-4 for the worst share of random faults, and two at 10^-3. With 73 checks two are at 10^-4, so a task of the recheck reads each gap twice, [with other boundaries](bug-cache-repeats-a-gap-response.md), until 51 responses have had their logs |
| A fault causes a storm of repairs | Only an endpoint without any known fault gets provisional gaps. The recheck reports each omission, and then sends every query of few logs as often as a first read would. In six rows with a fault in 30% of the calls, the calls rose by 2 to 12% |
| A creation is found late | Tasks that only discover keep all checks. One scan for both timelines has provisional gaps: a row in which it misses a child took 13,000 calls, and the child's source is fetched again from its creation |

**What is weaker.** Those bounds hold for faults that hit other calls too. One that omits a single log, and nothing else, now has to hit two distinct queries where it took three, once a task has its 51 responses.
That is what it has always taken for a log between others.

If no endpoint can recheck provisional blocks, lowering the level no longer ends that stall. `stall_reason` says so.

## Each change

| Change | Gain |
|---|---|
| Provisional gaps | `blocks-2000`: 0.11 of second reads. `rare-events-quiet`: 0.74 of the first read's calls. The recheck's repetitions take back 0.04 and 0.24 |
| A later query that ends at a stored log is the check of a request | `blocks-2000`: 0.065 of checks to 0.038, which includes those of the repetitions |
| A task's last query reaches a log above the task, instead of a check | `children-180000`: the recheck from 1.22 to 1.16 |
| A task ends for other filters only once its own have wasted calls | With 40M events and 180,000 children, none of 33 tasks ended early, where a third had. The calls did not change measurably. At full size, tasks had advanced by about one response each for 43 s; that was not reproduced on one machine |

## Not built, or removed

| Option | Gain | Why not |
|---|---|---|
| The recheck also replaces the anchor query | Built: `blocks-2000` took 2.53 and 2.58, against 2.65 and 2.57 | The anchor may be a sentinel event or a false positive, which the recheck does not know. A shard boundary before one would have passed |
| No repetitions of round counts and for late caps | At most 0.04 under a result cap | A hidden cap would show only after the whole first read, which is then fetched again |
| No header for an isolated log that both reads have shown | 0.06 to 0.09 under a range cap | A proxy that sends some ranges to another network passes both |
| One test of an abrupt stop for all filters | 0.05 to 0.15, estimated | An index that lacks one filter's logs lacks them in the recheck too |

## End to end

Real processes, exact digests, `python benchmarks/provider_floor.py --floor-seconds 60 --runs 3 --seed 880431200 --executable NEW OLD`. Both ran at the same time on six saturated cores, so the calls say more than the times.
The new version has other changes of the same day too. `children-180000` was short of CPU time there, and took 5 to 7 floors with both.

| Row | Calls | At 850cc974 | Time | At 850cc974 |
|---|---|---|---|---|
| `blocks-2000` | 2.53, 2.72, 2.59 | 2.73, 2.76, 2.69 | 2.67, 2.87, 2.80 | 2.87, 2.90, 2.79 |
| `results-1000` | 2.59, 2.61, 2.60 | 2.62, 2.66, 2.71 | 2.68, 2.69, 2.74 | 2.70, 2.80, 2.84 |
| `rare-events-quiet` | 3.33, 3.25, 3.38 | 3.78, 3.80, 3.91 | 3.44, 3.36, 3.42 | 3.83, 3.88, 3.91 |

A repetition of the second seed on busier cores made 2.93 floors of calls. The cause was not isolated; each window of gaps needs up to 44 checks, however short it is.

## What stands in the way

| Row | Forward queries, one recheck, admission and the head | Target |
|---|---|---|
| `blocks-2000` | 2.21, and 2.31 with the headers of isolated logs | 2.2 |
| `results-1000` | 2.49 | 2.25 |
| `children-180000` | 2.97 | 2.5 |

Those sums have no confirmation, no check and no idle second.
