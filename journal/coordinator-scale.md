# One leader for 1,000 workers

## The design

Every provider call needs a permit from the leader. The alternative was to give each worker a share of the rate.
That needs no message per call, but 300 workers would each have to learn the caps, a share of a 50-call limit is
one call in six seconds, and neither the head nor the lowest block could be put first. It was not built.

`benchmarks/coordinator.py` drives a real leader and etcd with simulated workers. Each item below is what its
profile showed next.

| Symptom | Cause | Fix |
|---|---|---|
| 0.5 ms of leader CPU per call with 7 workers | Four WebSocket frames a call, each with a system call, a wake-up and a receive timer | Reports and statuses ride on the next permit request; silence is checked twice a second, not per receive |
| About 100 tasks a second at most | The pace of assignments ignored the tasks that had just finished | Finished tasks are replaced in the next tick |
| 17% in the search for an idle worker | A scan of all sessions in each tick | A heap that is checked lazily |
| 60% in the search for the lowest gap, then lost leadership | Records and leases alternate thousands of times, and each search walked them all | A memo of the runs already found claimed |
| 45% in sending children | A coverage set per worker, updated for each record | Only the gap-free prefix is useful, so one frontier per source says what was sent |
| 45% in `_lease_repair` with no repair pending | `set.intersection_update(dict)` iterates over the dict of 80,000 records | Iterate over the set |
| A new leader never settled | 1,000 workers gave up on a handshake after 1 s and retried, and a stalled leader then took them all for silent | 5 s timeout with backoff; no silence check right after the leader's own stall |
| etcd stopped answering at a failover | Each worker polled for the leader four times a second | A watch, with a poll whose interval grows with the cluster |
| etcd stopped answering with no failover | Each worker held a watch, and etcd serves about 250 streams per member | At first, watches only in clusters of at most 64 workers. With the gRPC client, all watch |

Wrong guess: when a cold reader timed out, pages of 64 large log entries were blamed, and the page size was made
adaptive. The real cause was the polling above. The adaptive page stayed, since entries do differ 10,000-fold.

## The cost of a call

Wrong conclusion: that the leader could serve only about 920 calls a second in half a core. The benchmark had run out of tasks at
that rate. With that fixed, each row is one run on an 8-core virtual machine that also ran etcd and the 1,000 simulated workers, with a
profiler attached. The machines differed in speed by up to a factor of 2.

| Leader | Calls a second, offered | Served | Cores | Notes |
|---|---|---|---|---|
| A round trip for each call | 5,000 | 4,780 and 3,445 | 0.86 and 0.96 | |
| Spare permits, each with its own limits | 5,000; 17,000 | 4,591; 5,304 | 0.85; - | Lost its leadership at 17,000 |
| One request at a time asks for spares | 5,000; 17,000 | 4,629; 7,417 | 0.83; - | Lost its leadership at 17,000 |
| **Spares share their limits; rarer garbage collection; at most 32 frames per loop iteration** | 5,000; 10,000; 17,000 | 4,727; 8,343; 10,394 | 0.81; 0.87; 0.99 | Kept its leadership |

A worker asks for as many spare permits as it made calls in the last second, and gets them only while no rate limit is known. It drops
them after a second, or when a response shows that their limits were too generous. Under a rate limit each call still waits its turn.

The profile had put 40% of the time in trivial functions such as `get_result_cap`. Those samples were full garbage collections, of
0.3 to 0.45 s every 2 s, over 80,000 records. Records are now exempt from collection. The lost leaderships had a second cause: a heartbeat
takes several iterations of the event loop, and an overloaded iteration handled a frame from every worker.

Below about 5 calls a second per worker, spares gain nothing, since heartbeats, offers and their answers are most of the frames. With
300 real workers the leader went from 0.72-0.79 cores at 43 to 47 million events a second to 0.52-0.57 at 35 to 39 million, which is
about a tenth less for each event.

## Tasks per worker

A worker takes more tasks while its CPU is idle. Measured by process time, it also looked idle when it was waiting
for a core beside Garage, grew to 32 tasks, cut small segments and reached 577-653 MiB. It now counts run-queue
time as busy, and shrinks when uploads back up.
