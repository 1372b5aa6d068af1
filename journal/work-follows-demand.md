# Work follows demand

## Problem

Beside 49 live chains, [720 workers](where-the-time-goes.md) ran at a quarter of their rate, with 16 elections and two minutes without `latest`. At 850cc974, 300 workers beside 49 chains had
119 terms for 50 chains without any fault: eight tables in the first 1.5 s, and then one or two chains moved every 5 s. On one machine, an independent tester (a model) had 200 workers and 100 small chains
leave a backfill at block 7 for a minute.

A review of the design named five causes: each chain visits every worker; each term costs every worker a join and a read of etcd; first connections are not spread; a coordinator cancels its terms after 3 s
without etcd; and balancing takes the cost of a start for load.

All times below are from a shared machine with a load average of 40 to 110, so only the counts and the CPU times are reliable.

## Which workers a chain uses

| Option | Result |
|---|---|
| Every worker joins every chain, and idle chains skip their scans | Removes the visits, but each term still costs a join for each worker. Not built |
| Keep about twice as many joined workers as tasks | Needs a guess of the demand, and the planners cannot say whether a task exists without leasing it. Not built |
| Lease the task, bind it to the least loaded worker, and offer the chain with it | Built. The task is sent after the join, and moves on if none comes within 3 s |

One index for each coordinator orders the workers by their tasks (`worker_pool.py`). A chain scans only its members, and releases those without work (`chain_workers.py`).

A new leader does not know who has tasks of its chain. Workers could learn of it from the table, but their watch can be stale for 15 s after an etcd member dies. So each worker names its *held* chains in
the heartbeats to all coordinators, and the new leader offers at once, as before. Held means a task, an open request or a finding that may be unsaved.

| One chain without work, with scripted workers in virtual time, three alternating runs | 850cc974 | After |
|---|---|---|
| Workers that get a message about it, of 720 | 720 | 0 |
| CPU ms a second, with 12 workers | 0.52 to 0.55 | 0.36 to 0.48 |
| The same with 720 | 1.8 to 2.0 | 0.38 to 0.71 |

**The visits were the smaller cause.** With a warm CPU cache, 49 such chains cost 0.07 cores more with 720 workers than with 12 (extrapolated). In real profiles the whole dispatcher had 6% of the samples of a coordinator
of live chains, and 15% while 100 chains backfilled, which fell to 10%.

**What failed.** A chain prefers a member, so that its block check does not visit the whole cluster in turn. That gave every retry to the worker that had just failed. A member with a failure now comes last among equals.

## Reads of etcd

A coordinator's heartbeat has the digest of its config and the revision of its table. A worker reads the config only for an offer, or for tasks without a leader, and only if the digest differs from its own. It reads the table
only if the coordinators that it hears have another revision, or if it hears none. Before, it read the config for each batch of offers and releases, and polled the table while any coordinator was silent.

A new connection knew no count of workers, so all connected at once to a coordinator that had just appeared. It now takes the count from the other connections. A starting worker connects to a random coordinator first, to get one.
The gain of these two changes was not measured apart.

## Terms

Cancelling the terms after 3 s without etcd protected no write, since the fence does. It did three other things, which each needed a replacement:

| It also | Now |
|---|---|
| Stopped the calls of a leader that was cut off, but 1.5 s or more after its successor had started | Each heartbeat is a lease. The peers wait for its end, and after it the leader grants permits only for the head |
| Told the workers that their findings might be unsaved. They drop one 5 s after the leader has heard it | The heartbeat to the workers says whether the leader can save. Without that, a kept term would have lost evidence of omissions |
| Reset the time for which each endpoint had been silent | The head's calls go on without a lease, the recheck's clock stops, and a chain restarts in its term after an outage or a pause. At first the head's calls waited too, [which gave a wrong answer](bug-lapsed-lease-counts-as-silence.md) |

A fixed lease of 1.5 s would stop all calls again and again once a round takes 0.6 s. So a member announces the timeout that its own write times give, up to 6 s, and the peers use the longer of that and their own.
**The cost:** a leader whose own link to etcd has been slow is replaced after up to 6 s, where a fast peer took 1.5 s. And with 2.5 s for each round trip to etcd, a backfill makes 6 calls a second instead of 33,
since a round's write and read then use up most of the longest lease. Heartbeats that do not wait for the read would halve that. They were not tried.

With all three etcd members paused for 10 or 25 s, in four runs before that restart was added, no chain moved and the calls stopped within 3 s. They resumed within a second, and the stores were exact.

| 24 chains and 36 workers, one node paused for good: longest gap of `latest` on its chains | Runs |
|---|---|
| 850cc974 | 0.0, 0.0 and 0.3 s |
| After | 0.5, 0.5 and 0.0 s |

## Moves

- The rule asked whether *any* coordinator was busy, and then evened out *all*. A backfill keeps its leader busy for good, so the others chased their noise every 5 s. Now only an overloaded member loses chains.
- The rules counted the time since the last move. Now the imbalance itself must last that long.
- A chain that is catching up stays. That includes the recheck, during which a chain had no backlog, and so was neither pinned nor excused from the comparison with idle peers.
- Each move doubles a chain's wait for the next.

Pinning *every* chain that is catching up fails in two cases, which remain exceptions. At a start the first coordinator has all chains and none has caught up, so a new member takes its share at once. And two heavy backfills must not share a core.

## One machine with far more workers than cores

The tester's case did not improve with any of this. It was scaled to 80 workers and 40 small chains on four cores, one run each:

| | All small chains live | The backfill's calls after 50 s |
|---|---|---|
| 850cc974 | 40 s | 33,000 |
| Offers on demand, leases and the new moves, with other changes of that hour | 39 s | 55,000, and 38,000 to 46,000 in another run |
| Workers at niceness 10 | 34 s | 48,000 |
| **Workers at niceness 19** | 22 s | 91,000 |

The leader ran for 0.3 of the time and waited for a core for the rest, so each permit took 1 to 2 s. `cluster` gave workers the priority of the leader, and even at niceness 10 the 80 of them outweigh it. Since each worker was mostly idle,
none made the small chains' block checks yield either. With more than two workers a core they now get niceness 19.

**The watermark still misses the tester's limit, and the other chains are not the cause.** With *one* small chain, 200 workers at 850cc974 were at block 7 after 21 s and at 83,053 after 52 s, with 2.8 million blocks saved.
Each worker takes three tasks, and the first ones are spread over the whole chain. On saturated cores each of them gets a few calls a second, and the first record of a sparse chain needs over a hundred in series.
Fewer tasks would need a signal that tells a saturated machine from a slow provider, and it would only change the order of the work.

A later try with 80 workers and 40 small chains on four cores gave each worker one task at first instead of three. After 54 s the watermark was 26,046, against 21 and 17,204 in two unchanged runs, and 712,603 after 50 s with 8 workers.
The 8 and the 80 both made 1,000 to 2,200 calls a second, so the work does advance. Passing needs most of the workers to idle, which would also change the runs that measure hundreds of them. It stays open.
