# A year at the head

**Problem.** The longest run had 100,000 blocks. A year has 15.8 million of 2 s, or 126 million of 0.25 s, and thousands of reorgs and restarts. Nothing may grow with those, only with the events.

## How to run a year

| Option | Result |
|---|---|
| Real processes on a fast chain | 170 blocks a second, so a year takes a day or more. Used as the check of the others |
| The real log, with a commit for each block | 1.5 ms a block, so 7 hours. Used for days |
| The same, with commits of 10 minutes and 100 single blocks a day | 10 to 30 minutes. Chosen, as `benchmarks/year.py` |

The commit log, the preconditions, the checkpoints, the collector and all planners of merges are real, on SQLite and a directory. Objects are empty files, and key runs and view layers only descriptions.
So it shows counts and the cost of metadata, but no scan. Timestamp pages are absent, since the follower stores each header's timestamp in its rows.

Long commits hide some rewrites, and the records of unfinalized blocks. With a commit for each block, 4 days at 25 events a second had 546 records of events, 450 of them unfinalized, and each event was rewritten 3.8 times instead of 1.8.
Two days of 0.25 s blocks, in commits of three, had 1,300 records and 2.8 rewrites.

## What grew

| Found | Cause | Fix |
|---|---|---|
| About 20 records and 0.15 MiB of inline events for each downtime. After 60 days: 2,019 records, 10 MiB, and 247 ms to read the state | A worker's record ended a run of head records below the 128 that a merge needs. The run stayed, and also divided the objects around it. Extrapolated, the 32 MiB of inline data were full after 200 downtimes, and every block then became an object | An hourly sweep merges such runs with their neighbours. After 92 days: 1,293 records, 1.4 MiB and 39 ms |
| 10 ms for each search for merges after 60 days, every 5 s | It visited every record | It starts above the records that a search has found settled |
| A directory for each hour with any object, also once all of them were deleted | Nothing removed it, and each listing walked it | It goes with its last object. The sparse chain had 107 after 60 days, and now has 18 after a year |

**Why a sweep.** Merging such runs at once would also rewrite a fresh backfill's small objects wherever an inline record lies between them, while its first lookups are served. A leftover costs nothing for an hour.

**Wrong guess.** The first sweep waited for the end of any backfill, like all merges of objects, and the virtual year passed. The real processes did not: with a handover every 15 s the workers never rested for the required 15 s,
and 790 inline records of each kind had piled up. etcd's file rose from 13 to 34 MiB, and an idle API process from 116 to 135 MiB. A sweep now runs during a backfill too, for the runs that have head records.
The same run then had 12 to 16 MiB, and 116 to 119. The virtual years were run before this change, which they don't reach, and before checkpoints were compressed.

That run still failed its test for level memory, which is [traced elsewhere](bug-memory-rises-at-the-head.md). The storage processes rose once by 16 MiB, at block 100,000, probably for the 4 MiB buffers of their first large writes. One index process was still rising at 214 MiB,
where the two others had stopped at about 260, which is what building a key run takes. A trace of the leader's allocations showed only unmerged records and the block tree's links, which end at 16,384.

## What still grows

| | With | Bound |
|---|---|---|
| Segments and derived pages | Events: one for 165,000, and one for 58,000 | None. A logarithmic count would need objects of gigabytes, which each repair and merge would rewrite |
| A commit of derived rows | Derived pages, whose list it copies. It no longer counts the inline ones, and the search for merges visits only those near new ones | None |
| Key runs | Events: one for 8 GiB, and a logarithmic tail | The cache's budget |
| Assurance ranges | Downtimes, whose blocks are not proven | 4,096 in each set |
| The change feed | Reorgs | 16,384 entries, and then 16 bytes each up to 4 MiB. The first check of a cursor that is older than all of them takes 8 ms |
| Cut-off head records | Handovers since the last sweep | An hour of blocks, and 32 MiB inline |
