# An independent test of shared children, shard indexes, wide pages and prefetched permits

An independent tester (a model) that wrote none of them ran real processes against the simulator, with fresh seeds, on a shared machine. Runs marked *lowered* patched only
size constants, so that a small chain has hundreds of segments or chunks, or compressed checkpoints. Most scenarios ran once or twice.

## What was tried

No run gave a wrong answer or lost a saved event.

| Area | Faults and operations | Compared with the simulator |
|---|---|---|
| Shard indexes on 4 to 6 storage nodes (lowered) | During and after the build: a pause, kills, an empty disk, added and drained nodes, flipped bits, a deleted cache, repairs, a prune, a deep reorg | About 5,000 random lookups by hash, address and argument, with several values and filters, both orders and paging |
| The same with a bucket (lowered) | An upgrade from 311ec84, holders that come and go, a cache of 10 MB | About 4,000 in each of two runs |
| The head of a cluster (lowered) | Reorgs into merged records, killed processes | 1,800 lookups, some for abandoned events, and 330 reconnecting streams |
| Child sets, with 1.2 million children and lowered | Repairs of omitted creations, reorgs that drop them, `apply`, `prune`, kills, pauses, two deployments, a restore | The digest and the child count after each step, in most runs also by SQL; lowered, all of `/children`. After a restore of pruned segments reads were refused, and the recovery was not awaited |
| Timestamp pages, 20 million sparse blocks | A half-finished store and a backup of 311ec84 with rules, and of 4f4c0cae without; an added source, a repair, a deep reorg, damaged pages; compressed checkpoints (lowered) | The digest, and lookups with time filters |
| Zones a, a, a, b, c and a, a, b (lowered) | Each zone paused, all but one killed, a drain | The digest without zone a. One zone of three confirmed no write |
| Prefetched permits | 13 faults that begin at the 700th call, and 6 of them beside a sound endpoint: empty responses, hidden caps, lower caps, rate limits, lag, pruning | The count when the chain went live, then the digest |

Batched verification reports ran only as part of these, with one or two workers.

## Finds

| Find | Result |
|---|---|
| Each `apply` that changed a factory left the earlier child sets in every process. Ten took 40 shared arrays to 305 | Fixed, see below |
| A damaged manifest of a shard index was written again only with the next segment | Fixed by its author |
| With a bucket, the last stopped storage node stayed listed, so no node built an index | Fixed by its author |
| A race of `mkdir` and `rmdir` left a holder of shared memory unlisted, with a false warning | Fixed by its author |
| A write waited 18 s for a paused node. It had only two targets, since the third zone had just been paused too | Open, with an `xfail` test. It needs two faults within seconds, and ends by itself |

## Freeing child sets

A set that loses children under a running matcher would lose events, which ruled out two simpler designs.

| Option | Why not |
|---|---|
| Drop the least recently used sets | A leader that only follows the head may not have loaded its active config lately |
| Delete the set | Cached matchers would keep one that no rollback cuts |

So the owner of an index names the definitions to keep, and the other sets are emptied in place together with their coverage, as by a rollback. A leader does so when its term starts,
and an API process when it counts children. A worker does so only when it joins, since the leader tracks what it has. Eight applies now level off at about 100 arrays:
the current config and one or two earlier ones.

## The changed tests

| Test | Verdict |
|---|---|
| `test_reorg_during_a_query_gives_the_new_branch` | As strict. Both variants fail without the final check of the branch |
| `test_change_feed_is_not_current_during_a_catch_up` | As strict. Both fail without the check of the latest block |
| The audit of garbage collection | Stricter: the old audit stays, and a second follows |
| `test_each_store_format_has_a_version_of_its_own` | Its replacement passed if a format was raised under the same version. Restored, with a table |
| `test_persistently_late_receipts_delay_few_blocks` | Its bound had risen from 0.1 to 0.5 s for a wait of 0.3 s, and it had lost the late headers. The bound is now 0.35 s, and late headers have one too. Both longer waits are the price of [a correct block](proving-new-blocks.md#late-and-absent-receipts) |
| The other changed assertions and waits | No weakening found by reading. The row in `known_failures.txt` is a new scenario |
