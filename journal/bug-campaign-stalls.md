# Stalls and slow backfills of a provider fault campaign (open)

**Found by** the provider fault campaign of 500 runs from seed 789928317. None of the seeds below gave a wrong event. Each also ran once against b550dd0.

| Seeds | At b550dd0 | Cause |
|---|---|---|
| 789928518, 789928538, 789928758 | Timed out too, after 110,000 to 206,000 calls | 1 |
| 789928348 | The same stall | 2 |
| 789928357 | The same stall | 3 |
| 789928427 | Passed with 51,704 calls | Not analyzed. It was advancing at the limit of 200 s, and a second run passed with 59,572 calls |
| 789928401 | Passed | [Fixed](bug-shard-boundary-taken-for-pruning.md) |
| 789928451, 789928512 | Failed too | [Fixed](bug-unrelated-logs-collide-in-merge.md) |

**1. Logs that a pruned backend adds pass for a result cap.** Half of the backends are pruned without an error, but return 2 logs of a range's first block.
A trace of one task showed `truncation_count` and `max_results` fall to 2. From then on, ranges had one or two blocks, and each was confirmed several times.
In a second trace, ranges shrank to one block without that cap, after healthy backends had refused the ranges that the nearly empty responses suggested.
Two of the seeds stayed slow once the faults had ended. In seed 789928758 the backends add up to 1,000 logs, and there are a hidden cap and empty responses too.
We did not trace it; its audit stored several false shard boundaries, which restarted the repair.

It is open because the same count marks such responses as possibly cut, so ignoring it would weaken the completeness proof.
We first tried to reproduce it on a mock, and with the children known. Neither was slow: it took the large responses of a task that runs ahead of discovery.

**2. A chain's first block lies among the pruned headers.** The chain starts at block 1,000, and the endpoint has headers from block 18,767. A node that has lost
the logs of blocks 0 to 999 gives the same answers, so the stall is the safe choice.

**3. A large block lies among the pruned headers.** A block with 400 logs, far more than any other, may have been cut by a hidden cap. Its receipts would
show that, but they are read by its header, which no endpoint has. On a mock, 399 logs stall too, and 30 logs or an available header do not.
It is open because a fix needs another proof that the response is whole.

**After the two fixes,** 36 runs with `--kinds range_start irregularities pruned_headers selective_pruning` gave no wrong event and two more stalls, which we did not analyze.
Both also occur without the fixes. The first has `test_backfill_of_irregular_logs_does_not_pause`; the second did not recur in one further run.

- Seed 335863005 made no progress for 40 s on irregular logs, without a `stall_reason`. So did b550dd0.
- Seed 335863010 has to stall, but showed no `stall_reason` within 40 s while 5% of its requests hung. b550dd0 showed it after about 29 s, in one run.

**Tests.** Expected failures in `tests/ingest/test_slow_progress.py`, one for each cause. The first depends on the backends that are drawn, and failed in 3 of 4 runs.

1. `test_logs_that_a_pruned_backend_adds_do_not_limit_the_size_of_a_range`
2. `test_chain_with_a_late_first_block_is_read_from_a_node_without_old_headers`
3. `test_large_block_is_read_from_a_node_without_old_headers`
