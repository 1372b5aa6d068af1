# After a pause of etcd or of the leader, the head's second read skipped a healthy endpoint

**Found** by an independent tester (a model), on a chain without a usable root. One endpoint was fast and omitted a log, and the other was honest, with 0.3 or 0.6 s of latency. After all etcd members had been paused for 8 or 10 s,
the incomplete block was served as `rechecked` for 12 to 15 s, in three runs of three. 850cc974 was right there, but equally wrong after a pause of the leader itself.

**Cause.** A leader [without a lease](work-follows-demand.md#terms) makes no call, and neither does a paused one. The follower counted that time as the silence of both endpoints, and the first to answer then decided alone.
Before terms outlasted an outage of etcd, their restart had hidden this. The change had looked at these marks, and wrongly assumed that the next poll clears them before they matter.

| Option | Why not, or result |
|---|---|
| A clock that stops without a lease | The follower and its readers have dozens of timers. Some must measure real time, and some are timeouts of the event loop. One that is missed is another wrong answer |
| Restart the chain, in the same term, after a lapse of the lease | Built. A starting leader waits for each endpoint's first poll |

**Fix.** Once the lease has lapsed for 1.5 s, the commit log refuses the writes of the running chains, and they restart. Each write asks the election's thread, since after a pause the main loop's own view is still the old one.
That is no election: the term stays, and the workers keep their tasks. The tester's script then gave only right answers, with both pauses.

**Cost.** A pause or an outage of over 3 s, or up to 7.5 s after slow writes, repeats the chains' admission and verification tasks. That now also holds under `chainfill run`.

**Not covered.** An event loop that is blocked while the election's thread runs keeps its lease. In a cluster its chains move after 3 s.

**Tests.** `test_leader_commits_nothing_after_a_long_lapse_of_its_lease` in `tests/coordinator/test_terms.py`, and `tests/end_to_end/test_metadata_outage.py`.
