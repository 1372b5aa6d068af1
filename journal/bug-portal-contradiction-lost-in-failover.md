# A portal's contradiction is lost in a failover

**Found by** a design review. It was not seen in a run.

**Cause.** A worker sent the contradiction once, in a task's status. If the leader died before it had committed the suspect range, its successor loaded the portal's blocks as served.
Under `"fetched"` they stayed readable until the recheck.

**Fix.** It is a message of its own, `RejectPortal`, which the worker repeats to the next leader like an endpoint's findings. A leader's own evidence needs no such path: a wrong block is in the log before the portal is rejected,
and a successor repeats the first samples while blocks are missing.

**Test.** `tests/worker/test_leader_link.py::test_contradiction_of_a_portal_reaches_the_next_leader_too`.
