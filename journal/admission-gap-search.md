# Searching the gaps of a sparse history

## The problem

An independent tester (a model) ran the scenario table against 311ec84 and against [admission](endpoint-admission.md). On chains of 800 to 1,500 blocks,
311ec84 never served a rare omission (6 of 6 seeds), whereas admission served it until verification reached the block. The audit had read 256 headers
wherever fewer than half of a window's blocks had logs, looked for gaps in the log indexes, and searched long gaps by their state roots.
Admission read only enough headers to see 12 logs.

## The design

`ingest/admission/gap_search.py` is a step of the probe, so it runs once for an endpoint, and again only after a finding or a change of the sources.

- It needs unfiltered windows. It reads the headers of up to four blocks whose log indexes skip a value, and nothing else on a dense chain.
- In sparse windows it halves the longest gap, header by header. A quarter of each step, 64 headers at most, goes to blocks that have logs.
  Between two equal state roots it reads nothing, provided that the root changes elsewhere. A root only saves calls, and is never evidence.
- A history of up to 2,048 blocks gets all gaps of its windows. In a longer one the search ends when the probe has made 256 calls.
  It takes at most one second of a configured rate, and a learned rate limit ends it after the current step, of which the first has 16 headers.
- The four most suspicious blocks join the probe's verified samples, so saturated blooms cost four blocks' receipts.
  A shown log goes through the same search for a workaround as any other witness.

Since [the budget](admission-budget.md), a longer history gets only the blocks with a gap in their log indexes, four empty blocks of its dense windows,
and up to 48 headers in the gaps of its newer windows ([why](review-of-backfill-tests.md)).
A short one is read whole, in up to 64 windows.

## Options

Calls of the search alone, in the scenario table.

| Option | `honest/plain` | `honest/sparse_chain` | `honest/range_cap` | Result |
|---|---|---|---|---|
| No search | 0 | 0 | 0 | The three `one_block_is_only_in_*` rows and the omitted creation are served wrong |
| 256 headers besides the probe's, under 2 logs a block | 250 | 236 | 144 | More than 311ec84 paid, since the probe had already read 256 old headers on the sparse chain |
| Up to 256 calls with the probe's, under half of the blocks (chosen) | 207 | 0 | 0 | Those rows are exact |

On the table's chain of 800 blocks with a range cap, the search takes 370 headers for each endpoint, where the audit took 256.
Six honest runs of the fault campaign (seeds 100 to 105) have a median of 128 admission calls instead of 89, and the largest run has 767 calls instead of 761.

## Wrong guesses

- Ending the search at four skipped log indexes. A provider that numbers logs across blocks has one in every block, and the search ended after 14 headers.
  They now count only if at most half of the blocks have one, and they don't end the search.
- A time limit under a rate limit. Any configured rate counts as a limit, so the coverage depended on the machine's load.

## What remains

These omissions are served until verification finds them:

- In a longer history, or under a tight rate limit, one that lies outside the sampled headers. One hidden block among N takes N/2 headers on average.
- One outside the probe's five windows, which under a range cap don't cover even a short history.
- One that only some backends or only filtered queries have, or that only a bloom shows because the endpoint serves no receipts, in some runs.
