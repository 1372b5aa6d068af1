# 700 million blocks with few events

## Problem

Nothing may be kept or done for each block. Reading the code found the records, assurance marks and progress profile free of that: they hold ranges, or 2,048 buckets. Two things were not.

- A timestamp page covered 32,768 blocks. 700 million blocks need 21,363 of them, each with its own round trips, network check and two commits, one after another.
  Every replica also hashed all pages at each of those commits and at each reorg.
- The task sizer kept a status for every 1,024 blocks. See [the metadata of 20 billion events](metadata-of-20-billion-events.md).

## Options for the pages

| Option | Against |
|---|---|
| A larger fixed page | A dense chain would rewrite megabytes for each step of 4,096 headers, and stored pages would need a migration |
| Several pages at once | Still 21,363 entries and inline blobs in every replica |
| Wide pages that only grow | A dense source that is added later would make one page of millions of timestamps |
| **A page of any number of aligned cells, divided when needed** | A commit can carry three pages |

A page spans cells until it has 4,096 new timestamps, or meets a dense record or a second stored page. Stored pages are pages of one cell, so nothing migrates.

**What failed.** With one step for a wide page, a header that the provider did not serve held the frontier at the page's start, far below that block. Two
tests of an unavailable header showed it. A wide page is now saved in part after a timeout, which doubles until the provider finishes within it.

## Result

`python benchmarks/sparse_chain.py`: 200,000 events in bursts, logs without timestamps, two workers, 4 shared cores. Both digests were exact.

| Blocks | 7 million | 700 million |
|---|---|---|
| Calls of `plan`; `eth_getLogs` calls; headers | 133; 755; 141,927 | 133; 999; 144,070 |
| CPU seconds of the coordinator; of the workers | 62; 2.3 | 63; 3.7 |
| Peak MiB of the coordinator; of a worker | 168; 184 | 156; 197 |
| Timestamp pages; checkpoint | 41; 49 KiB | 35; 68 KiB |
| Seconds of `plan`; of the backfill; until all timestamps and the recheck | 3; 6; 72 | 17; 59; 141 |

The longer times are probably the simulator's, which visits every block of a query: the indexer's CPU time hardly differs. The earlier pages were not timed at this size.

Two thirds of the coordinator's time decode one stored row for each header, to compare its block hash. That limits it to about 2,000 headers a second, more than hosted providers serve.
