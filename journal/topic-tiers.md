# Topic tiers and a sliding window

**Problem.** On [bursty chains](bursty-chains.md) a backfill took 1.7 to 2.1 times the floor. Every call was traced with its caller,
range and outcome. The cells are shares of the floor, for seed 11 and a floor of 30 s:

| | `steps` | `false-positives` | `range-cap-2000` | `range-cap-10-quiet` |
|---|---|---|---|---|
| Forward queries, answered | 1.28 | 1.35 | 1.03 | 1.16 |
| Forward queries, refused as too large | 0.19 | 0.30 | 0 | 0 |
| Confirmations and bridges of gaps | 0.03 | 0.04 | 0.37 | 0.36 |
| Checks | 0.02 | 0.01 | 0.19 | 0.17 |
| Discovery | 0.01 | 0.23 | 0 | 0 |
| Audit, head and the rest | 0.22 | 0.18 | 0.22 | 0.23 |

## The forecast

A burst raises the events of one pool. Topics were divided into 8 sets of equal share, so the set with one source's swaps was
predicted from another source's. Now each *tier* has some events of every source, the rarest first. The lowest tier, about a tenth of
the logs, runs ahead and takes the refusals. The others are sized from its logs, counted by source.

Ways to divide, replayed offline over the logs of `steps`, in calls per full response:

| Shares of the filters | Calls |
|---|---|
| One filter | 1.55 |
| Two tiers: 0.14, 0.86 | 1.30 |
| **Three: 0.10, 0.28, 0.61** | 1.22 |
| Four | 1.22 |
| Three, with one ratio for all sources | 1.37 |
| Eight address lists | 1.64 |

## The window

A window of unproven ranges was closed as a whole. A gap without a first confirmation paid for all checks again, and there was one
at the end of every empty epoch. That confirmation is now sent at once. The window slides, and each gap counts the checks that have
passed since its own first confirmation, among them every response that repeats a known log.

## Each heuristic alone

Forward queries, confirmations and checks over the floor, for the fetcher alone against the simulator (`tests/ingest/fetch_driver.py`):
seed 11, known children, six tasks (three on `range-cap-2000`), one run each, exact digests. Repeated runs differ by about 0.01.
*No hints* is `steps` with refusals that suggest no usable range. *Smooth* is `full` at scale 0.002 with 2,000 results a call. *Real* replays a
recorded USDC/WETH pool under 300 results a call, with all its logs under one topic.

| Heuristic | Chain | Without | With |
|---|---|---|---|
| Dividing a filter at all | `steps`; no hints; smooth; real | 1.60; 1.93; 1.66; 1.64 | 1.25; 1.32; 1.20; 1.64 |
| Tiers instead of address lists | `steps`; smooth | 1.71; 1.22 | 1.25; 1.20 |
| Counting by source | `steps` | 1.35 | 1.25 |
| A lower tier stays ahead | `steps` | 1.32 | 1.25 |
| The fill follows past errors, and is not 0.85 | `steps`; no hints; `false-positives`; real | 1.26; 1.33; 1.57; 1.62 | 1.25; 1.32; 1.56; 1.64 |
| A refused range is remembered | The same four | 1.25; 1.33; 1.56; 1.64 | The same |
| Density from the last two thirds of a response | The same four | 1.25; 1.33; 1.58; 1.62 | The same |
| A quarter of the lists in flight | `false-positives` | 1.59 | 1.56 |
| A first plan with fewer filters | `false-positives` | 1.60 | 1.56 |
| A list's share is estimated from earlier logs | `false-positives` | 1.59 | 1.56 |
| The first confirmation at once | `range-cap-2000`; `range-cap-10-quiet` | 2.05; 1.65 | 1.32; 1.56 |
| A repeated log is a lower check for later gaps | The same two | 1.34; 1.57 | The same |
| A gap is probed by the spacing of the logs before it | The same two | 1.32; 1.59 | The same |
| Forward batches end at dense blocks | The same two | 1.32; 1.58 | The same |
| Under a rate limit a window takes all free memory | `range-cap-2000` | 1.35 | 1.32 |
| **Removed:** lists wait for the first one's response | `steps`; `false-positives` | 1.25; 1.57 | 1.25; 1.56 |
| **Removed:** tasks inherit futile sentinel samples | `range-cap-2000` | 1.32 | 1.32 |

The three rules for the fill, refusals and density gain no more than the noise on most chains. They stay for refusals without hints.

## What failed

- **Tiers within 33 address lists** took 1.60 against 1.56. The creation of a pool emits rare events too, so they predict its swaps badly.
- **Other ways to combine lists** (median, weighted median, geometric mean) were within 0.02 on `false-positives`. Nine other estimates of
  one filter's density gained at most 0.07, and each lost or tied on another chain. A source with one event stays at 1.5 to 1.65 on real series.
- **Checks pooled among tasks** were not built. Under a rate limit the lowest tasks run first, and nothing below them supplies checks.
- **Fewer confirmations lost logs in a test** whose provider refuses right responses and sends wrong empty ones. The old plan passed only
  because it repeated more often. Blocks of a refused range now need six confirmations while it has shown under 16 logs.
- **One backoff for any batch with a fault** slowed a gap to a batch in 2 s where 40% of the responses are empty. A batch now counts
  only if all its responses, or all its checks of a kind, are wrong.

## The scheduler

Traces of the leases showed three faults, which were not measured alone:

- Commits that waited 20 s for a shared network check passed for a worker that can't save. Its task was fetched again: `steps` took 1.77, and 1.57 once that was fixed.
- A task that waited for the rate, or scanned a window, counted as stalled. Its forced split discarded the window.
- One slow response left the rate unused for a second, and caused two splits of about 25 calls each under a range cap.

## Size

`ingest/sources/get_logs` went from 3,745 lines and 76 named constants to 4,146 and 82. The aim of fewer lines was missed again.
`RetryState` replaced four counters of `FilterStream`, and `HedgedAttempts` is the one hedge loop of the backfill, the audit and the head. No file exceeds 500 lines.

Not unified: receiving, merging, spooling and uploading keep a memory budget each. The head proves blocks by linked headers and blooms, and the
backfill has neither, so they share only the test of whether a response may be cut (`rpc/validation.py`).
Creation logs are still fetched twice, 0.2 of the floor on `false-positives`, since the second fetch finds a child that discovery has missed.
