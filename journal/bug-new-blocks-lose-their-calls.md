# The calls of new blocks waited until their state was gone

**Found by** an independent tester (a model). On a chain whose finality trails by 2 blocks, an `apply` added a source with a long history. A live `first_event` table stopped for the whole backfill.
The node kept 128 blocks of state, so the table was then refused from that block on, for good.

Most nodes soon drop their state, so any delay of a new block's calls is a loss. There were five such delays.

| Delay | Cause | Fix |
|---|---|---|
| Behind the backfill | A block was *new* only above the base, which follows finality. The `apply` restarts the term, and 2 blocks later the table's gap was history, at the lowest priority | Blocks are new above any saved one within 1,024 of the head, wherever the base is. That covers transaction fields too |
| Behind a block whose state is gone | New blocks were fetched lowest first. With finality 300 blocks back and 64 blocks of state, the lowest always failed, and each later one was too old when its turn came | After a failure the timeline goes on 16 blocks below the watermark, and a second task retries what it has skipped |
| Behind a step of the history | An endpoint's probes hold a lock, and had the priority of the step that happened to start them. At a full rate limit no new block got a call for 80 s | The probes have the priority of new blocks |
| Behind a pruned gap of the history, after an outage | All three history tasks retried the lowest gap | While it fails, two of them take the newest gap without a failure, and then bisect the others |
| With the active config's own events, after an outage of 30 s beside an `apply` | The follower handed its 58 blocks to the workers, where permits and leases go lowest block first. The watermark stood for the rest of the backfill | Beside a pending config the follower keeps up to 1,024 blocks |

**Tried first** for the last one: permits for requests that reach above the active watermark go first. The watermark still gained only 60 blocks in 80 s, since a task's checks name lower blocks, and its lease and its recheck wait for the pending config's tasks too.

**Wrong guess.** The second task first bisected upward from the failed block, to save every block that still had its state. Each failure takes 4 s and is followed by a backoff, so the state receded faster than the search advanced.

**A regression.** That limit was 8,192 at first. An independent tester (a model) then found a gap of 6,000 blocks on course to take an hour at 25 calls a second, where the workers had needed 170 s. The limit has since been [halved, and the workers' queues have priorities](bug-pending-config-stalls-the-active-one.md).

**Left.** A `first_event` or `"latest"` table must fill in order, so one block without state still stops it. A timeline that is over 1,024 blocks behind is history again.

**Tests.** The last two of `tests/coordinator/test_derived_retention.py`, and `check_active_config_catches_up_with_its_table_beside_the_backfill_of_an_apply` and `check_new_blocks_get_their_calls_above_blocks_whose_state_is_gone` in `tests/end_to_end/status_cases.py`.
