# Where the calls above the floor go

A second pass over [rate-limited-cursors.md](rate-limited-cursors.md), after two checks had been added for correctness: the repetition for
[late caps](caps-that-begin-late.md), and the [headers after every abrupt stop](admission-budget.md#the-checks-are-back). **Every target is still missed.**

## Accounting

The whole deployment and the simulator in virtual time, with every call logged. Cells are shares of the floor, from single runs of seed 2, after the first three changes below.
The range-cap rows are whole, at 100 calls a second. The result-cap rows are halved, at 50, so their fixed calls, discovery and gaps weigh twice.

| | `blocks-2000` | `blocks-10-quiet` | `results-1000` | `children-180000` |
|---|---|---|---|---|
| Forward queries, answered | 1.04 | 1.28 | 1.15 | 1.27 |
| Refused for their size | 0 | 0 | 0.07 | 0.21 |
| Second reads of gaps, and bridges | 0.19 | 0.40 | 0 | 0.01 |
| Checks between the two reads | 0.08 | 0.12 | 0 | 0.01 |
| Headers that tie responses to the chain | 0.07 | 0.13 | 0.01 | 0.02 |
| Repetitions of round counts | 0.02 | 0.01 | 0.03 | 0.03 |
| Repetitions for late caps | 0.005 | 0.006 | 0.014 | 0.010 |
| Discovery | 0 | 0 | 0 | 0.14 |
| Admission and sentinel samples | 0.06 | 0.02 | 0.24 | 0.23 |
| Head: 64 unfinalized blocks, those mined meanwhile, and polls | 0.04 | 0.05 | 0.06 | 0.08 |
| Unused rate, under a range cap nearly all in the last 15 s | 0.05 | 0.04 | 0.02 | 0.04 |
| **Time** | **1.56** | **2.06** | **1.62** | **2.07** |

## What the proof allows under a range cap

An oracle that knows every log's block still has to read each gap twice that no query can bridge, and needs a header wherever two logs are a range apart. For the first 3,000 ranges of seed 2,
counting bridges and gaps separately, which slightly overstates it:

| Calls for each range | `blocks-2000` | `blocks-10-quiet` |
|---|---|---|
| Bridges, from the block before one log to the next logs | 0.84 | 1.01 |
| Long gaps, twice their length | 0.35 | 0.66 |
| Headers | 0.04 | 0.15 |
| The oracle, without checks, round counts and fixed calls | 1.23 | 1.82 |
| `FilterCursor` alone, without those | 1.26 | 1.90 |
| The target, with them | 1.2 | 1.85 |

So the cursor is within 5% of the oracle, and with any checks or fixed calls both targets lie below it. cryo takes 1.0, since it trusts each response. No indexer that reads an empty range twice can be faster than that.

## Each change

| Change | Gain, in its own group of calls |
|---|---|
| The filters of a task share their count of served hints. Each of 255 streams had to earn four by itself | Repetitions of `children-180000`: 0.134 to 0.034 |
| Two equal round counts, by chance, had narrowed all later ranges of a stream by a block. That now ends when the log rate changes | Forward queries of `blocks-10-quiet`: 1.324 to 1.278 |
| A burst under a range cap no longer brings tiers, whose start and end each discarded a window | Forward queries of `blocks-2000`: 1.049 to 1.036 |
| The filters of a task share the headers of a gap | Admission's headers on `results-1000`: 0.21 to 0.15. `children-180000`: 0.19 to 0.18 |
| Under a rate limit those headers are read four at a time, until the two suspects are found | On shortened rows with seed 5, `children-180000`: 0.30 to 0.15. `results-1000`: 0.19 to 0.17 |

## What gained nothing

`FilterCursor` alone, in calls for each range of `blocks-10-quiet`, from 1.956. None moved `blocks-2000` by more than 0.02.

| Variant | Calls |
|---|---|
| A query repeats the last log if that costs up to two thirds, a third, or a fifth of the range, instead of half | 1.954, 1.961, 1.982 |
| A bridge that only fits without its last padding block | 1.951 |
| A short gap's second read starts at its log, which saves a header | 1.949 |
| No query that starts inside a long gap (a check) | 1.947 |

**Wrong guess.** Reading a gap's headers four at a time at first gained nothing on `results-1000`: the simulator's blooms are saturated, and that stop needed 32 headers without a usable bloom. The task's earlier headers now count.

## Not built

| Option | Gain, estimated | Why not |
|---|---|---|
| Accept an isolated log that two responses have shown, with checks between them, without its header | 0.07 to 0.13 | A proxy that sends some block ranges to another network passes every check |
| Use another filter's headers for a gap, although they begin later | Up to 0.05 | A short hole of one contract lies before them |
| Give the longest task priority near the end | Up to 0.04, where one stream cannot fill the rate | Priorities are block numbers that the workers choose |
| Recheck a range only on the endpoints that have not served it | 2.15 to 1.07 floors with two endpoints | Endpoints alternate within a filter's responses, and no record says which has served what. Each endpoint's own share is 1.07 already |

## End to end

Real processes with exact digests, on an otherwise idle AMD EPYC with 32 cores. Both versions ran at the same time, on seeds 9500000, 23029000 and 1041000. The new one lacks the last change.

```
python benchmarks/provider_floor.py --floor-seconds 80 --executable NEW OLD    # 120 for results-10000
```

| Row | Target | Time over the floor | At 311ec84 | Of which admission |
|---|---|---|---|---|
| `blocks-2000` | 1.2 | 1.65, 1.64, 1.58 | 1.60, 1.71, 1.60 | 0.03 to 0.05 |
| `results-1000` | 1.3 | 1.55, 1.51, 1.51 | 1.60, 1.54, 1.57 | 0.12 to 0.15 |
| `results-10000`, in calls | 1.2 | 1.42, 1.40, 1.44 | 1.43, 1.46, 1.46 | 0.09 to 0.12 |
| `children-180000` | 1.5 | 1.88, 2.18, 2.25 | 2.36, 2.29, 2.38 | 0.21 to 0.37 |
| `blocks-10-quiet` | 1.85 | 2.02, 2.01, 2.05 | 2.16, 2.08, 2.10 | 0.02 |

The headers after abrupt stops have taken back most of the earlier gain on the result-cap rows.

With the last change, on the same seeds and a busy machine, `results-1000` took 1.53, 1.57 and 1.54, of which admission 0.10 to 0.13, and `children-180000` 1.78, 1.99 and 1.88, of which admission 0.17 to 0.25.
