# A pending config's backfill stalled the active config's watermark

**Found** by an independent tester (a model), as the remainder of [an earlier fix](bug-new-blocks-lose-their-calls.md). Under a rate limit, an outage during an `apply` left a gap below the head.
The watermark stood until the pending backfill had ended. The earlier fix let the follower read up to 1,024 blocks itself, at about 2 blocks a second.

**Cause.** Three queues went by block number or by arrival, and the active config's gap has the highest blocks.

| Queue | Fix |
|---|---|
| Permits | A task that only the pending config needs says so in each request. Such a queue yields to three other grants of its endpoints, and then has its usual rank for one |
| The rate's admission of new tasks | The active config gets up to two fetching tasks however many requests wait |
| The workers' slots | Those two may exceed a worker's capacity |

The follower's limit beside a pending config falls from 1,024 blocks to 512.

**A regression.** At first I deleted that limit. A gap of 400 blocks then took 21 s instead of 48, but my runs began after the endpoint's admission for the new sources.
An independent tester (a model) put a gap of 100 blocks into that admission, for which the workers wait and the follower does not: 35 to 75 s instead of 9 to 19. At those paces the two ways meet near 512 blocks, which is an extrapolation. With the limit, the same four cases took 11 to 18 s.

| Option | Result |
|---|---|
| Cancel the pending config's tasks while the active one has a gap | Not built. An `apply` may be the remedy for an active config that never catches up |
| Strict priority | Not built, for the same reason. A recheck without any call could also pass for a silent endpoint |
| Infer the config from a request's blocks | Had failed before: a task's checks name lower blocks |
| One count of deferrals for the chain | Not built. A pending recheck on a busy endpoint would lose its turns to the grants of another |

Seconds from the restart until the watermark is at the head, in virtual time, at 30 calls a second with a range cap of 10 blocks. One run each:

| Gap | Pending config | Before | Now |
|---|---|---|---|
| 2,000 blocks | Adds a source | Over 400, `stalled` for 324 | 67 |
| 2,000 blocks | Raises the level to `"rechecked"` | Not run | 62 |

**Cost.** The pending config gets a quarter of the calls or more while the gap lasts. In one run, the status said for 13 s that the new config falls behind.
A worker of an earlier release does not mark its requests, so the stall remains until the workers are upgraded.

**Tests.** `tests/rpc/test_pending_config_priority.py`, `tests/coordinator/test_pending_lag_limit.py`, and `check_active_config_catches_up_after_a_long_outage_beside_an_apply` in `tests/end_to_end/status_cases.py`.
