# After a pause of etcd or of the leader, the head's second read skipped a healthy endpoint

**Found** by an independent tester (a model), on a chain without a usable root. One endpoint was fast and omitted a log, and the other was honest, with 0.3 or 0.6 s of latency. After all etcd members had been paused for 8 or 10 s,
the incomplete block was served as `rechecked` for 12 to 15 s, in three runs of three. 850cc974 was right there, but equally wrong after a pause of the leader itself.

**Cause.** A leader [without a lease](work-follows-demand.md#terms) made no call, and neither does a paused one. The follower counted that time as the silence of both endpoints, and the first to answer then decided alone.
Before terms outlasted an outage of etcd, their restart had hidden this. The change had looked at these marks, and wrongly assumed that the next poll clears them before they matter.

| Option | Why not, or result |
|---|---|
| A clock that stops without a lease | The follower and its readers have dozens of timers. Some must measure real time, and some are timeouts of the event loop. One that is missed is another wrong answer |
| Restart the chain, in the same term, after 1.5 s without a lease | Built in 23c32b8d. The same tester then delayed each round trip to etcd by 2.5 s: every renewal was late, the chain restarted ten times in a minute, and the backfill made no call |
| Let the head's calls go on without a lease, and restart only when they stop | Built. A starting leader waits for each endpoint's first poll. With that delay no chain restarts |

**Fix.** Once heartbeats have failed for 3 s or hung for 10 s, or the process was paused for 3 s, the commit log refuses the writes of the running chains. They stop, and restart after the next heartbeat. Each write asks the election's thread,
since after a pause the main loop's own view is still the old one. That is no election: the term stays, and the workers keep their tasks. The tester's script then gave only right answers, in four runs with both pauses.

**Cost.** Such a pause or outage repeats the chains' admission and verification tasks, now also under `chainfill run`.

**Not covered.** An event loop that is blocked while the election's thread runs keeps its lease. In a cluster its chains move after 3 s.
The timeouts that skip an endpoint [now use a clock that stops](bug-confirmation-by-one-endpoint.md#a-blocked-event-loop) after all.

**Tests.** `test_leader_commits_nothing_after_a_long_lapse_of_its_lease` and `test_store_that_suddenly_becomes_slow_restarts_no_chain` in `tests/coordinator/test_terms.py`, and `tests/end_to_end/test_metadata_outage.py`.
