# Two waits of the coordinator had no deadline

**Found** in a review of the design, by reading. Neither was seen to hang in a run.

| Wait | What a hang would have done | Fix | Test |
|---|---|---|---|
| For the cleanup of the chains whose role has changed | No other chain of that coordinator could start or stop, while its heartbeats kept them all | Each chain waits only for its own task. That is cancelled again every 5 s, and after 30 s the process exits | `tests/coordinator/test_role_tasks.py` |
| For a worker's results of calls or transactions | A worker that sent heartbeats but no result held the timeline for good | After 2 minutes without a result, the leader makes the calls itself | `tests/coordinator/test_call_delegation.py` |

Those minutes count only while the endpoints have spare rate. Under a low limit a task of 2,048 transactions needs longer, and a plain timeout would discard its calls each time.
