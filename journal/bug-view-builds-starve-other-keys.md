# One key's reads of a view at old blocks starved the others, and were never refused

**Found by** two independent testers (models). Another key's read took 20 to 30 s, and so did the sink's after a reorg.

**Cause.** Each lane had one build and no queue, so whichever request woke first started the next. Builds of single groups had a queue in order of arrival, without a limit.

**Fix.** All builds below the head take a slot of a `FairQueue`, of which a key gets half, and reads of the same block share one. The node's lock for large builds has a turnstile, so a busy process can't take it again ahead of another.

A review also noted that a paused engine held a view's head. One that neither answers nor uses CPU time for 10 s is now replaced.
The first version had a timeout that doubled when it expired. Any other view's success reset it, so a third tester's (a model's) costly view was never built.

| The testers' scripts | Before, by the testers | Now |
|---|---|---|
| Another key's read of a recent block | 21 to 30 s | At most 0.13 s |
| Of one group at an old block | 20 s | About 0.2 s |
| The heavy key's requests | 77% unanswered after 20 s | All answered or refused; refusals have a p99 of 10 ms |

**Cost.** One key computes one filtered read at a time, not two.

**Tests.** `tests/query/views/test_build_fairness.py`, and `test_paused_engine_is_replaced`.
