# One machine without a route to the provider stalled the chain

**Found by** an independent tester (a model).

**Symptom.** One node's proxy stopped during a backfill. The chain stayed `stalled`, although it finished within 30 s if that node was killed.

**Cause.** A worker retried its calls without end and kept the lowest blocks. A leader kept leading.

**Fix.** The leader tracks by node whose calls are answered. It has a worker of a failing node request the latest header every 2 s, and one of every node if its own
calls fail. A node that gets no response for 8 s in which another does loses its tasks of that chain until a call succeeds. Such a leader resigns, at most once a minute,
and lets the other coordinators go first. Failed log queries alone are no evidence, since one bad range would then move from worker to worker.

**Cost.** One optional field in the leader's heartbeat, and a few calls a second for each node during an outage of the provider.

**Tests.** `tests/coordinator/test_reachability.py`, `tests/end_to_end/test_unreachable_provider.py`.
