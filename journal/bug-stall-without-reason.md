# A stall had no reason, or a wrong one

**Found by** a design review and independent testers (models). Twelve methods gave a `stall_reason`, nearly all from recorded failures. A task that hung recorded none, so the chain stayed `backfilling` for good.
So did a watermark that advanced more slowly than the chain. Three reasons were wrong:

| Reason | Truth | Cause |
|---|---|---|
| "Add an endpoint that can verify it" | No copy of the segment was reachable | Every failure of a recheck task counted as its endpoint's |
| "The workers' tasks fail", for 25 s after an outage | They were fetching | Only a saved record ended it, and at 10 calls a second one comes every 45 s |
| "Cannot confirm the head", for 6 s in a catch-up | The watermark was 300 blocks below the fork, and advancing | Any conflict of heads counted, wherever the tip was |

## The last resort

`WatermarkMonitor` knows no cause. It watches each definition's watermark, and speaks only if nothing else has a reason. The work was in what counts as progress.

| Rule | What fails |
|---|---|
| Any commit | Head reports come every second |
| Any saved record | The follower saves new blocks above a hung task, and their rechecks follow for ever |
| The watermark moves | At 10 calls a second it stands for up to 45 s in a healthy backfill, while tasks fetch and headers arrive |
| Any task advances | A task that fetches the same blocks, fails and starts again is never found |
| **Chosen:** work between the watermark and a *horizon*, which is the base or the head at the time when the watermark last moved | That work is finite, so it hides a hang only until it is done |

Work counts only for a definition that has its sources, or a pending config's backfill would hide a stall of the active one.
It is a saved or repaired record, an assurance of the required level, a header above the tip, or a task's advance. A third fetch of the same blocks without a commit does not count. The second must, or the repetition of what an outage has cost would be a stall.

**Falling behind** means that the backlog has grown in two successive 30 s, with a watermark that moved in the first and is over 30 s old. The backlog is the lag plus the unsaved blocks, so it falls in a backfill that saves out of order.
The first version compared the minima of three windows, and missed much of a run at 6 calls a second: a catch-up reports the head that it has linked, so `head_block` fell by 160 blocks at a time.

**The other fixes.** A storage error has a remedy of its own. Failures of fetches and of saves are two series, and an advancing task ends only the first. A conflict is a stall only once the tip has reached the fork.

**A repair below the watermark** holds up no block, so it has a last resort of its own: no task has advanced for 60 s. `repair` then exits with 1.
A deadline for its task was rejected unbuilt. Slow receipts or a low rate limit can keep an honest task silent for longer, and it would never end.

**Left.** The monitor restarts with each leader.

**Tests.** `tests/end_to_end/status_cases.py` hangs the fetch, the recheck and the follower of a whole deployment in virtual time, takes the storage from the recheck, and lowers the rate limit.
