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

## Why the leader lost its term

In six of eight runs of the benchmark a standby had taken over before the measurement. The guess was that the fill's thousands of
records a second overloaded etcd. A thread that sampled the main stack during each long iteration showed otherwise. The term ended
*after* the fill, when hundreds of workers got their first task within a second. Each is sent all child records below that task, about
1,000, and one tick assigned up to 200 tasks. Encoding them made iterations of 0.4 to 1.5 s, and a heartbeat's transaction, which takes
many iterations, lasted 3.6 s. Garbage collections took at most 0.16 s, and a checkpoint 0.2 to 0.3 s of CPU.

| Change | Reason |
|---|---|
| A tick sends at most 10,000 child records, without the fields that workers don't read | The cause |
| The election has its own thread, loop and connection | Any other long iteration. A leader whose main loop is blocked for 3 s resigns |
| The time that a frame waits for its turn is not silence | A profiler that slowed the leader down made it expire 900 healthy workers |

Before, the term was lost on 4 shared cores. Afterwards it was kept on 2, where the longest iteration took 0.5 s. The changes were not
run separately at this scale; each has a test.

## Half a core

Leader cores with 1,000 workers. Four benchmarks ran at once on an otherwise idle 32-core machine, each on 8 cores.

| Commit | 1,000 calls a second | 5,000 |
|---|---|---|
| 6c52695 | 0.45 | 0.70 |
| c5fd7e8: callbacks in place of a task per permit; spares that live 5 s and can be revoked; a faster estimate of the remaining calls | 0.40 | 0.63 |
| 1f0b5ab: all below | 0.26 | 0.41 to 0.43 |

Wrong guess: that permits were the cost, since sending frames was a fifth of the profile. Halving the frames sent gained a tenth.
The profile is flat and every function is slow, probably because each wake-up touches objects that have left the CPU cache.
So the gains came from doing things less often. Each is given as its share of the profile at 5,000 calls a second, on a busy machine.

| Change | Share before | After |
|---|---|---|
| Only ungated leases are visited for each commit of children, and a worker that lacks nothing is skipped | 9.5% | 3% |
| The remaining calls are estimated once per 400 leases and second | 6% | 2% |
| The count driver finds its block without counting the rows above the watermark | 16% | under 2% |
| Children are loaded from a snapshot without the 80,000 records of events | 15% | under 2% |
| Leases are sorted by first block, so the awaited ones are found without a pass | 3% | under 2% |
| The search for a merge is rarer in a large store | 3% | under 2% |
| Workers batch for 2 s, not 0.75 s, and send only a task's last status; offers are committed every 0.15 s | With the estimate, 0.61 cores | 0.46 |

The intervals grow with the number of workers, and hardly change up to 300. What is left at 5,000 calls a second is 7,500 messages, 750
frames in, 500 out, 300 records and 100 tasks a second, none of them above a fifth of the time. Not tried: a plain TCP protocol in place
of the WebSocket, and one summary of a worker's successful calls in place of a report for each.

## 300 workers under one rate limit

One run took 1.27 times the floor, with 2.4% of its calls refused and 10% of its logs served twice. Its seed and logs were not kept.

| Hypothesis | Test | Result |
|---|---|---|
| Blocks are large against the cap of 2,000, and each request repeats one | Five of the seeds with the largest blocks among 49 | No: 1.12 to 1.16 times the calls, and 5 to 7% served twice. Ten other seeds had 1.13 to 1.16. One filter would lose 20%, but six repeat only their own share, and the floor grows too |
| Hundreds of short tasks are leased before the limit shows | A delay of 0.6 s at each task's start | It happens: 75 tasks in 0.3 s. Wrongly dismissed, because a run with 100 such tasks had only 1.15 times the calls. Limiting the growth by the current rate did not prevent it, since slow start overshoots |
| The planner should count the repeated block as a cost | Added to its estimate | Worse: 1.12 to 1.21 times the calls, 2.0% refused, 9% served twice. It then scans some sources by topic, with a filter that has no siblings |

The last row resembles the bad run, but the unchanged planner rarely if ever chose that plan. Two runs took 1.24 times the floor with
1.14 and 1.15 times the calls, while the machine had 80 runnable processes on 32 cores.

Those tests had at most 150 workers, but for one. With 300 on 8 busy cores, seed 728944838 took 1.29 times the floor. It had saved 660
segments after 43 s, and its watermark then stood still for 100 s, probably because no gap is leased while the permit queue is long.
Commit 5514023 reproduces it with 200 workers and a delay of 1.5 s at each task's start during the first 14 s. One run each:

| Limit on new tasks | Tasks | Time over the floor | Calls over the floor | Refused |
|---|---|---|---|---|
| None | 726 | 1.38 | 1.31 | 3.3% |
| At most 32 leases, plus one for each 8 calls made | 363 | 1.30 | 1.22 | 1.9% |
| At most 12 leases, or a third of all, that have not fetched their first range | 68 | 1.20 | 1.14 | 1.0% |

The last is not in the code. Its cost to the ramp-up of a large cluster without a rate limit has yet to be measured, and it needs a
timeout, so that tasks that never start can't block all others.

## Tasks and commands that only waited

- At 4 calls a second `chainfill repair` ended with "no leader is running": one catch-up step of the follower took 32 s, and the
  command allowed 30 s between commits. It now watches the election's heartbeat.
- A task was moved if the block that the watermark waited for stayed unsaved for 15 s. That time no longer counts while the record's
  header waits for a permit, and repairs, which save once at their end, are exempt.
- A task that hung on its first request had no estimate of its calls, so it was never split, and held up 78% of a chain. A task of more
  than a chunk is now halved after 10 s without progress. Cutting it to one chunk at once was rejected: a provider that takes 10 s for
  each wide range would then get only narrow ones.

## Tasks per worker

A worker takes more tasks while its CPU is idle. Measured by process time, it also looked idle when it was waiting
for a core beside Garage, grew to 32 tasks, cut small segments and reached 577-653 MiB. It now counts run-queue
time as busy, and shrinks when uploads back up.
