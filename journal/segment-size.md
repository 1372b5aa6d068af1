# Segment size against work lost in a crash

A worker that dies loses its open segments, and their blocks are fetched again. Smaller segments lose less, but share their
dictionary among fewer rows, cost the object store more per byte and give lookups more files.

`chainfill run` with 2 workers backfilled 16 million events of the `full` profile, and both workers were killed at about 20, 50
and 75% of it. The loss is the logs that the provider served beyond a run without kills, over the six kills. Ranges are over three
seeds, at commit 84a58e1.

| Row limit | Mean rows | Thousand logs lost per killed worker | Bytes per event over the smallest | Peak MiB of a worker |
|---|---|---|---|---|
| 16,384 | 23,000 | 123-127 | 3.7-3.9 | 210-215 |
| 65,536 | 62,000 | 142-194 | 1.7 | 204-217 |
| 196,608 | 132,000 | 378-454 | 0.5 | 269-291 |
| **458,752** | 182,000 | 502-951 | 0-0.1 | 326-338 |
| 1,048,576 | 184,000 | 984-1,246 | 0-0.1 | 316-356 |

The mean stays far below a high limit because a segment also ends with its task, by age, and when the watermark waits for it. The
loss never falls below about 120,000 logs, which are the responses in flight.

Garage's CPU time depends on the size too ([garage-settings.md](garage-settings.md)): 64-78 s per GB in objects of 1 MB (about
18,000 rows), 34-40 at 4 MB and 28-34 at 16 MB.

## Decision

458,752 rows. A crash then costs under 2 s of one worker and about 110 calls, once. A limit of 65,536 would save five sixths of that,
and cost 3% more disk for good and an estimated 15% more of Garage's CPU time. A higher limit only loses more. Behind a slow provider the
limit of 10 s on a segment's age bounds the loss.
