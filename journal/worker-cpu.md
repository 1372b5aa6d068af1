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
| One idle timer per body, not per chunk | 503-623 | 499-604 | Alone |
| Then 4 MiB of read-ahead, not 512 KiB, which saves pausing the socket | 499-604 | 317-428 | Alone |
| Check discovery on the parents' rows only | 60 | 36 | Profile |
| The planner samples two columns, not whole rows | 40 | 20 | Profile |

The read-ahead went away again when responses came to be parsed as they arrive.

These were first timed in groups, and later one by one: in random order, with the L2 cache flushed before each call, as three
medians of 60 calls.

| Change | Without | With |
|---|---|---|
| A 50-log overlap between responses, µs: `take` in a kernel | 244-290 | 228-274 |
| Then the merge of sorted runs in a kernel | 228-274 | 134-153 |
| Then the comparison of copies in a kernel | 134-153 | 66-79 |
| `Matcher.match`, ns per log: candidate rows in a kernel | 30-40 | 29-37 |
| `Matcher.match`: prefetching the topics | 31-40 | 29-37 |
| `match_topics` with 4 topics, ns per log: prefetching | 11-15 | 11-12 |
| `match_topics`: a kernel, not `numpy.isin` | 9-10 | 11-12 |

So the last four gain next to nothing, and the fall from 110 to 66 ns that they were credited with probably belongs to the check of
discovery. In a fixed order, whichever variant ran first lost by 20%, since it fetched the input into the L3 cache for the others.

Later changes, in the whole worker:

| Change | Before | After | How measured |
|---|---|---|---|
| [Parse as the body arrives](receiving-responses.md), CPU s | 73.6, 79.5, 77.4 | 65.4, 65.8, 65.1 | Idle machine, 40 million events |
| Drop decoys inside the merge, ns per event; up to 40 MiB more memory | 1,733, 2,110, 1,864, 1,702 | 1,641, 1,951, 1,814, 1,688 | Each pair at the same time, busy machine |

The next rows are ns per event of 2 workers on 12 million events. The variants of a row ran at the same time on one seed, on a busy
machine. Differences of 3% are within the noise.

| Change | Before | After | Taken |
|---|---|---|---|
| The heap on huge pages (`glibc.malloc.hugetlb=1`); up to 28 MiB more memory | 1,850, 1,725, 1,722, 1,706, 1,743, 1,670 | 1,745, 1,567, 1,680, 1,710, 1,684, 1,538 | Yes |
| Then three fewer reads of `/proc` per response, the check of block hashes in a kernel, and batches built without dictionaries (each under 1% of the profile, so timed together) | 1,710, 1,684, 1,538 | 1,667, 1,632, 1,503 | Yes |
| The inherited Python objects on huge pages too (`MADV_COLLAPSE`) | 1,745, 1,567, 1,680 | 1,771, 1,577, 1,661 | No |
| 64 entries per bin in malloc's thread cache | 1,740, 1,770 | 1,740, 1,805 | No |
| A finished response waits while others arrive, so that several share the interpreter's cache misses | 1,798, 1,825, 1,810 | 1,724, 1,791, 1,736 | No: it adds latency |
| No optional filters, so no merge | 2,006, 1,872 | 1,922, 1,809 | No: 14 to 20% more calls |
| Scan every second chunk | 1,740, 1,770 | 1,719, 1,812 | No |
| Socket reads of 100 KiB, not 250 | 1,555, 1,580 | 1,638, 1,675 | No |
| Of 1 MiB | 1,555, 1,580, 1,742, 1,641 | 1,479, 1,487, 1,737, 1,625 | No: 4 to 47 MiB more memory |
| Of 8 MiB | 1,742, 1,641 | 1,939, 1,832 | No |

Repeats shrank the gain of the first two rows. Eight later triples averaged 1,813 ns for 6c52695, 1,815 for a commit with the second
row and with unrelated changes, and 1,769 with huge pages too. Six other pairs of the first and the last averaged 1,798 and 1,797. On an
idle machine with 8 workers, 69.8, 66.8 and 64.6 CPU-seconds (6c52695) became 68.8, 64.7 and 64.4 (2303157). So the gain is about 2%,
not the 8% of the table, and the earlier trial of huge pages, listed below, could not see it.

After them, `perf` puts 34% of a worker in the interpreter and NumPy, 26% in Numba kernels, 27% in Linux and 10% in copies and `malloc`.
Over half of Linux's share is the zeroing of new pages, which is slow on this virtual machine: 11% of the worker for the page cache
and up to 6% for the growth of the heap. A response takes 4,300 Python calls.

## Bytes per event with 180,000 children

One run each, by the Parquet metadata of all segments:

| | `full`, 20 million events | `dense`, 600 ms of latency, 10 million |
|---|---|---|
| Rows of the average event's segment | 362,000 | 87,000 |
| Data and hashes | 38.3 | 37.7 |
| Dictionaries | 7.9 | 10.3 |
| References, positions, index and metadata | 13.7 | 14.0 |
| Discovery: the creation events and the children, 21 to 23 MB whatever the event count | 1.1 | 2.1 |
| Sum | 61.0 | 64.0 |

The format has under 1 byte of known waste left (segment-format.md), so it was not changed.

## Wall time

On 8 idle cores, 40 million events took 15 s where the workers' CPU time explained 9.3. The rest was 2.6 s to the first
commit, about 2 s in which the first, sparse ranges wait for the provider and each worker grows from 3 tasks, and workers that
stop growing at 70 to 90% of a core. Commit 420a3c5, three seeds:

| Variant | Wall s | Workers' CPU s | Peak MiB | Taken |
|---|---|---|---|---|
| 7 workers | 15.2, 14.8, 14.8 | 65, 66, 65 | 329-345 | |
| 8 workers | 13.7, 12.8, 13.4 | 68, 60, 63 | 321-358 | Yes, for `run` |
| 7 workers that grow to 90-98% of a core | 14.5, 13.2, 14.2 | 72, 67, 69 | 384-386 | No |
| 8 of those | 16.4, 12.5, 13.6 | 71, 67, 67 | 384-386 | No: 0.8 more bytes per event, and no faster |

## What failed or was not taken

| Option | Result |
|---|---|
| Copy each chunk into a buffer of the body's own at once, with or without a protocol that drains aiohttp synchronously | 359-502 against 359-429. The guess was that the temporary chunks would stay in L2. |
| After the headers, swap in a `BufferedProtocol` that receives straight into the buffer | 221-304, near the limit of 200-231. It bypasses aiohttp's parser and serves only bodies with a `Content-Length`, so it would be a second receive path. A prototype only. |
| `POSIX_FADV_DONTNEED` after the fsync | 39-50 against 172-231, probably since this virtual machine pays for the first use of each page. The API reads segments on its event loop, so first lookups would block on the disk. |
| One allocation per batch, not twelve | `_int_malloc` fell from 3.0% to 2.3%, and the peak rose by 15 MiB. |
| Huge pages for the heap, or for the body buffer | Within the noise in two pairs of runs each. Again with `glibc.malloc.hugetlb=1` on an idle machine: 65.6, 56.5 and 64.1 CPU s against 65.4, 65.8 and 65.1. |
| Python's objects on those huge pages too (`PYTHONMALLOC=malloc`) | 68.5, 60.3 and 67.4 CPU s: worse. |
| Copy a filter's unmerged rows once two thirds are merged, not one third | 1 to 10% less CPU time, but 18 to 51 MiB more, which is too near the size at which the heap is trimmed. |
| Prefetching the target of a row copy | Within the noise. |
| Two Tokio threads for Garage | 29.0-31.1 against 28.9-32.6 CPU-seconds. |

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

Trimming costs page faults: case A went from 23.5 to 44-56 CPU-seconds and B from 52 to 78-98, under a varying load.

Wrong guess: that the rest was logs waiting in the filters. Listing a worker's objects showed 171 filters alive with 6 in use.
Finished tasks are reference cycles, and Python schedules a full collection by object count, so one almost never came. The garbage kept
workers above the trim threshold, where every response faults its memory in again. A full collection takes 3 to 9 ms, since the
modules are frozen, and now runs every 512 MiB of responses. The threshold rose from 384 to 432 MiB.

| `cluster`, 2 workers, 90,000 children, 100 ms of latency; one run each | Page faults per event | System ns per event | Peak MiB |
|---|---|---|---|
| Before, 30 million events | 0.172 | 1,090 | 492 |
| After, 20 million events; it reached neither threshold | 0.006 | 533 | 376 |
