# The metadata of 20 billion events

## Problem

With 1,000 workers and 88,000 records the leader needed 0.73 cores and 897 MiB, against half a core and 512 MiB. That benchmark had three
storage nodes and no verification. It had also stopped measuring anything: the supervisor restarted the index processes that it had killed, these reported the empty
segments as damaged, and a quarter of the profile was repairs.

`benchmarks/coordinator.py` now has 700 million blocks, 150 real storage nodes, a header call for each record, API starts and the recheck.
All figures here are from 4 cores of a machine with a load of 70 on 32, which the simulated nodes shared with the leader and etcd. They are single runs.

## What each profile showed

| Symptom | Cause | Fix | Gain |
|---|---|---|---|
| etcd stopped answering while the workers started | Each worker read all 150 storage nodes every 3 s | A version key, written with each change | One key for each read, not 150 |
| 63% of the leader with 6,600 leases | `_can_start` visited all leases for each new one, before the test that ends it | The cheap test first | Gone from the profile |
| 18% and 19% once all blocks were leased | `has_backlog` and the search for splits visit all leases, the first at each step of the head | 40 ms between passes for each 250 leases | Gone from the next profile, whose window had little of that phase |
| A standby of 688 MiB | Huge pages made each connection's 256 KiB TLS buffer resident | None in coordinators, and `malloc_trim` | 475 to 519 MiB |
| The leader grew by 90 MiB more than a standby | It kept a status for every 1,024 blocks | At most 16,384, with wider buckets | 709 to 611 MiB, together with fewer pending commits |
| "The event loop is blocked" on all coordinators | A thousand TLS handshakes in one iteration | Workers spread reconnections at 250 a second | Not measured alone |
| 38% in the recheck, with only 208 tasks | Each lease walked all compared and leased ranges for each source, and all workers | One walk and one pass for each search; at most 256 tasks | 0.69 cores at 720 calls a second, then 0.44 at 420: less in total, but not for each call |
| By reading: two log entries for each report of the recheck | | Reports share an entry | Not measured alone |

`python -m benchmarks.metadata_state` times the passes over all records, in CPU seconds:

| | Before | After | By |
|---|---|---|---|
| Memory of the state | 214 MiB | 132 MiB | Records share their `sources`, `disk_ids` and block numbers; no reference count for an object with one record |
| Apply the log | 2.2 | 1.6 | |
| Decode a checkpoint | 2.0 | 0.7 | Coverage is built once for each partition |
| Plan copies: all present | 0.9 | 0.4 | |
| Plan copies: a node was added | 10.4 | 0.4 | Only targets that accept a transfer are compared |
| Plan copies: a zone is given up | 14.5 | 0.7 | At most 2,048 searches in a round, which makes 800 transfers in any case |

The 110 rounds that replace a zone would have kept the leader busy for 27 minutes (extrapolated). A planner thread also costs the event loop the interpreter's
switch interval after each TLS call, so that is now 0.5 ms, and rounds that make copies pause in proportion to the store.

A starting process applied up to a checkpoint's size of entries, which is slower than loading one. Checkpoints are now compressed and come four times as often.
Compressing entries too was rejected by arithmetic: 200 replicas at 750 records a second read about 22 MB/s from each etcd member.

## Wrong guesses

- That the children were most of a standby's memory. Sharing them changed 690 MiB to 688.
- That snapshots, which copy a list of all records, would dominate an API process. A new block and a status take it 14 ms together.
- That workers which fell silent after a failover showed a fault of the leader. One process simulated 125 of them, and its handshakes probably starved the others. It still happens on 4 cores, and separate machines have not ruled a fault out.
  A later run on 5 busy cores lost 69 of 1,000 workers, 10 to 13 s after the failover, and none afterwards. 58 were in one of the eight simulating processes, and five processes lost none. A fault of the leader would hit them alike.
- A head that stalled at block 699,999,937 was a stale kernel of the simulator, whose cache checks only a kernel's own file.

## What stands in the way

Both targets of the leader are missed: 0.69 cores at 4,800 calls a second, and a peak of 632 to 714 MiB. No run had idle cores. Call reports and permits are a fifth of the profile, and the
rest is flat. Apart from its calls, a record with its share of a task costs the leader 0.8 ms here: 12% commits, 12% leases, 9% header checks, 9% frames.
So 750 records a second need over half a core by themselves. Fewer, longer tasks would lower that; a task of 48 calls also overfills one segment slightly.
Of the memory, 132 MiB are records, about 100 the connections of 1,000 workers, and 65 the shared set of 2 million children. Columns in place of one object for each record
would save about 100 MiB in every process, but all readers of `ManifestEntry` would change.
