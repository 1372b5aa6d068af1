# Fixed costs at full scale

With direct replication the steady rate on 47 machines rose from 36 to about 70 million events a second. The first full run still took
103 s, against 77 to 80 with Garage. Each row is one run, on another set of 50 machines.

| Version | First commit | All saved | Indexed lookup |
|---|---|---|---|
| Direct replication | 12.1 s | 58 s | 103 s |
| A joining node leaves an unchanged config alone; holders probe unmerged indexes, 16 at a time; 376 index downloads in flight | 7.8 s | 50 s | 64 s |
| 128 probes at a time; 32 downloads in flight | 8.6 s | 51 s | 58 s |

- **Joining.** Every node encrypted the config again, so each write failed the transactions of all others. The 50 nodes joined at intervals
  of 0.1 s. This change accounts for the first column.
- **The index.** An API server merged 70 segments a second while 200 arrived, and a lookup needed all 7 GB of indexes. Its link would take
  28 s for them. A holder answers a probe with a byte per row group, so the lookup no longer depends on the merge.
- **Wrong guess:** that the merge should keep up as well. With 376 downloads it merged 140 segments a second, but the event loop took 2 s
  for a status request and the lookup 15 s. Probe concurrency and download concurrency were not measured apart.

What remains: 12 s from the first commit to the steady rate, while a leader at 0.7 to 0.9 of a core hands out the first tasks and their
children; a tail of 3 s; and 7 s for the lookup. One probe request per holder, in place of one per segment, was not tried.
While 47 API servers read everything for the digest, a storage process peaked at 3.7 GB.

## Power loss

All 50 machines lost power 25 s into a backfill. They restarted without workers or a provider, with 445 million saved events, the same
watermark, and no under-replicated segment. Only the 2.5 million events below the watermark could be read for a digest, which was exact.
