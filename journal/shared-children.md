# Sharing the child sets on a machine

**Problem.** Every worker, API process and coordinator had a private hash table of all children. `benchmarks/children.py` showed what grows:

| One process, before the change | 2 million | 30 million |
|---|---|---|
| Private MiB: worker, API, coordinator | 407, 252, 220 | 1,492, 1,440, 1,417 |
| A restarted leader's first commit | | 7.3 to 8.0 s |
| `/children?address`, a reorg that removes a child | 6.6 ms, 626 ms | 7.1 ms, 625 ms |

Readers hold no children, and SQL's `children` table streams pages. The leader never sent the set: it sends references to the records, of which
30 million children had 136. Reading the code found three more copies of a whole set: the address list of each portal or receipts task,
the event count's test for shared contracts, and the union of a divided source's parts. A rollback scanned the whole table, 18 ms for 15 million.

## Design

A set is a sequence of distinct children in block order. Each 262,144 of them are a chunk, and the rest is the private tail. Hash indexes refer to
the chunks' entries, one index for each nonzero digit of the chunk count in base 8. A rollback drops chunks and limits the entries that an index may return.

Each process still reads every record, and names a chunk by the SHA-256 of its content and of the previous name. If the machine has that chunk, the process maps it.
Only a chunk without repeated children is ever shared, so a process that finds one needs no index until it has read all records.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| What names a run | Its content. Nothing can be stale, and equal sets of different sources are stored once | The records' checksums: compaction changes them, so processes that start at different times would share nothing. The branch epoch: right only by an argument about restores, lost entries and the trimmed list of rollbacks |
| Where it lives | A sealed memfd, opened through `/proc`. It cannot be damaged or half written, needs no garbage collection, and segments cannot evict it | A mapped file: it would survive a restart, but a checksum at the start does not cover a page that is read again later |
| Entries and slots | Apart, so a merge copies no entries | Self-contained runs: a process that starts late would have to build the small runs that others have merged |
| Repeated announcements | Removed before sealing | Kept: a rule that names one token in every event would grow without a bound |

## Costs

One source of 15 million children, in one process on a shared machine:

| | Private table | Shared |
|---|---|---|
| Load when no process has them | 1.6 s, without decoding | 6.4 s; 5.6 s once an index is copied from its prefix |
| Load when one has | The same | 0.8 s |
| Lookup: Zipf, uniform, absent | 30, 62, 39 ns | 80, 125, 94 ns |
| Rollback of a few blocks | 18 ms | 0.1 ms |

A lookup probes the tail and up to two indexes, and memfds get no huge pages by default. Matching is still only 4% of a worker's time, and with 12 workers the
backfill's CPU time fell by a quarter, since one process builds what each had built. A machine on which all processes restart is slower by up to 6 s.
What stands in the way there is the indexes that only serve to find repeats: building them was 45% of a cold load, and the probes 16%.

Loading the sources concurrently, and reading during sealing, took a restarted leader from 3.3-3.6 s to 2.5-2.6 s.

Under `cluster` with 12 workers on 32 idle cores, three runs before the change took 50 to 51 s for the backfill, with 453 to 463 CPU s in the workers. The one run after it
that finished took 34 s and 339 CPU s, with an exact digest. A worker reached 522 MiB after the backfill, so a batch of reads now has half the rows; that gave 499 MiB with 12 million children.
The two other runs lost an export during the final comparison, and their logs were not kept. Earlier runs had hit their timeout and may have left their data in the same tmpfs, and a run of the old code was refused there too.
Three runs with 12 or 30 million children on another machine did not repeat it, so the cause is unknown.

A killed coordinator restarts before a standby's timeout, so these failovers include a load. With a standby that takes over, there is none.

## Wrong guesses

- The worker's heap is trimmed above a resident size, which now included 1.2 GiB of shared pages. That cost 4% of its CPU time until they were subtracted.
- Records above a gap were loaded at once. One slow discovery task would have put most of the set into every tail, so they now wait if the tail is full.
- `np.unique` in the records' child digests took 210 ns a child. A merge sort of the nearly sorted rows gives the same digest in 65.

## Left as it is

`chainfill verify` holds the children that it compares. A provider that requires addresses in every filter needs them all in each task's lists.
