# CPU time and memory of a worker

Figures are CPU ns per event of the `full` profile at scale 0.015 (30 million events; responses of about 8,000 logs of
679 bytes), on an AMD EPYC virtual machine whose 32 cores share one 32 MiB L3 cache. Other work kept the load average
between 20 and 50, and equal runs differ by 5 to 10%. Stage figures are py-spy shares of one run, good to about 20%.

## Roofline

| Stage | Alone | In the worker, before | After | What limits it |
|---|---|---|---|---|
| Receive and join | 200 (`recv_into`) | 520 | 420 | Four copies of the body; Python per 256 KB |
| Parse into columns | 120-190 | 230 | 200 | The scanner, then a 330-byte copy |
| Check and match | 60-90 | 330 | 180 | Cache misses, NumPy calls |
| Merge the filters | 35 (a copy) | 230 | 105 | A 330-byte copy |
| Encode | 200-255 | 270 | 260 | The kernel |
| Write the file | 45 | 70-200 | 70-200 | First use of page cache memory |
| Planning, permits, requests, tasks | | about 400 | about 400 | An interpreter with cold caches |
| Sum | 660-815 | 2,100-2,400 | 1,750-1,900 | |

"Alone" comes from log-parser.md, matching.md, segment-format.md and the measurements below. The goal of 1,200 is missed.

- **Memory bandwidth.** One core copied 330 bytes of columns in 26-50 ns, about 10 GB/s. Four copies of the text and two of
  the columns are 3.4 KB per event, or 340 ns if none stays in the cache. The necessary ones are 1 KB.
- **Network.** 679 bytes per event is 3 Gbit/s for one busy worker without gzip. Any slower link is the limit before the CPU.
- **Disk.** 59 bytes per event is 33 MB/s per busy worker and replica.

## Result

Alternating runs with a fresh seed per pair and the digest verified. The newer commit also has other changes of that half
hour, among them smaller segment budgets.

    python benchmarks/backfill.py --mode run --profile full --scale 0.015 --cores 0-7 --simulator-cores 8-23 --simulator-nodes 12

| Commit | Worker, ns per event | Events per CPU-second, all processes | Peak MiB of a worker |
|---|---|---|---|
| 86acf90 | 2,296, 2,212, 2,370 | 392,000, 410,000, 380,000 | 565, 366, 541 |
| 105b0bb | 1,756, 1,823, 1,913 | 507,000, 488,000, 464,000 | 316, 321, 311 |

One unverified run in cluster mode gave 227,000: workers 1,800, Garage 1,950, etcd 250, API servers 200.

## What each change gains

| Change | Before | After | How measured |
|---|---|---|---|
| Merge sorted runs in a kernel and copy each row once, for `concatenate`, `lexsort` and `take` | 173-249 | 51-70 | Alone, three filters |
| `take` in a kernel | 49-84 | 37-48 | Alone |
| The same two and a kernel that compares copies, on a 50-log overlap (µs per response) | 184-197 | 48-57 | Alone |
| One idle timer per body, not per chunk | 503-623 | 499-604 | Alone |
| Then 4 MiB of read-ahead, not 512 KiB, which saves pausing the socket | 499-604 | 317-428 | Alone |
| Check discovery on the parents' rows only | 60 | 36 | Profile |
| Topic prefixes and candidate rows in kernels, with prefetch: `Matcher.match`, with the row above | 110 | 66 | Profile |
| The planner samples two columns, not whole rows | 40 | 20 | Profile |

The read-ahead gains less in the worker than alone: about 100 ns together with the timer.

## What failed or was not taken

| Option | Result |
|---|---|
| Copy each chunk into a buffer of the body's own at once, with or without a protocol that drains aiohttp synchronously | 359-502 against 359-429. The guess was that the temporary chunks would stay in L2. |
| After the headers, swap in a `BufferedProtocol` that receives straight into the buffer | 221-304, near the limit of 200-231, and the largest gain left. It bypasses aiohttp's parser and serves only bodies with a `Content-Length`, so it would be a second receive path. A prototype only. |
| `POSIX_FADV_DONTNEED` after the fsync | 39-50 against 172-231, probably since this virtual machine pays for the first use of each page. The API reads segments on its event loop, so first lookups would block on the disk. |
| One allocation per batch, not twelve | `_int_malloc` fell from 3.0% to 2.3%, and the peak rose by 15 MiB. |
| Huge pages for the heap, or for the body buffer | Within the noise in two pairs of runs each. |
| Prefetching the target of a row copy | Within the noise. |
| Two Tokio threads for Garage | 29.0-31.1 against 28.9-32.6 CPU-seconds. |

Untried: a scanner that resumes between chunks (the join costs 80 ns), and dropping decoys inside the merge (40-80 ns for
a topic scan with a pilot).

## Memory

One worker, the `dense` profile, 180,000 children, so that up to 32 tasks each merge many address lists. Peak MiB; each row
adds to those above. Case A has 600 ms of latency and a result cap of 50,000; case B has 300 ms and 1,000 events per block.

| Change | A | B |
|---|---|---|
| Before | 590 | 582 |
| `malloc_trim` above a resident size: gaps in the heap were up to 180 MiB | 624 | 474 |
| Merge at most 48,000 logs at once: merging 300,000 doubled them | 519 | 412 |
| A receive budget of 32 MiB, not 48 | 525, 507 | 446, 461 |
| No further change here: other seeds, on a later commit (a third run passed its timeout of 130 s) | 605, 549 | not run |

Case A still exceeds 512 MiB. Trimming costs page faults: case A went from 23.5 to 44-56 CPU-seconds and B from 52 to 78-98, under a varying load. The
main benchmark stays below the threshold. The likely cause remains: one sample had about 220 MiB of logs in the filters while the merge
budget had reserved 55.
Untried: taking no new tasks above a resident size.
