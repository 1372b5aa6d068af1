# Stalls and slow backfills of a provider fault campaign (causes 2 to 4 are open)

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
Its audit stored false shard boundaries and a range limit of 17 blocks. Three changes fix this:

- The count of a truncated response with logs of one block no longer lowers `max_results`, since no narrower range helps there. It still marks responses as possibly cut,
  unless the endpoint is known to omit logs, the count is not round, and a response has had over 4 times as many. Such an endpoint's blocks are compared with their receipts anyway.
- A stated or inferred result cap expires after 5 minutes, like the other limits, which also frees existing stores. Learning it again costs a refused or truncated query.
- The diagnosis saw its query fail 12 times in a row, on pruned and on capped backends, and asked only the last response whether a cap explains that. It now asks the largest.

Seed 789928758 then passed in 3 of 3 runs with at most 11,765 calls. Before, it had not ended after 63,632.
Rejected: trusting responses far above `truncation_count`. A false low count would then hide a real cap.
We first tried to reproduce it on a mock, and with the children known. Neither was slow: it took the large responses of a task that runs ahead of discovery.

**2. A chain's first block lies among the pruned headers.** The chain starts at block 1,000, and the endpoint has headers from block 18,767. A node that has lost
the logs of blocks 0 to 999 gives the same answers, so the stall is the safe choice.

**3. A large block lies among the pruned headers.** A block with 400 logs, far more than any other, may have been cut by a hidden cap. Its receipts would
show that, but they are read by its header, which no endpoint has. On a mock, 399 logs stall too, and 30 logs or an available header do not.
It is open because a fix needs another proof that the response is whole.

**4. A chain skips numbers, and its parent hashes don't link** (seed 41200107, of a later campaign). Only a parent hash proves that a number is skipped. A node that lacks
that block gives the same answers, so the head waits until the workers fetch it as a finalized block. The expected failure is `test_skipped_number_is_recognized_on_a_chain_with_unlinked_parents`.

Seed 52300700, with half of the responses empty, stray logs and lagging backends, once stalled for 40 s with a reason, and was exact after the faults. We did not analyze it.
It then passed with 85,552 and 93,446 calls, once with these fixes and once without.

**Not analyzed.** 150 runs from seed 531928970 at 3d15770, and 200 from 1056561990 at 90310be, had five more stalls. Each was exact once its faults had ended.
Seeds 531929014, 531929109 and 1056562003 had a `stall_reason`; 531929069 and 1056562081 had none.
Of 100 runs with `--kinds cut_start` at 1307c04, seed 837253437 stalled likewise, with a reason.

**Two pauses without a `stall_reason`** showed in 36 runs with `--kinds range_start irregularities pruned_headers selective_pruning`. The first is fixed.

- Seed 335863005 made no progress for 40 s. The irregular logs only made each response slow: a diagnosis repeated a query with 24,000 logs about 60 times, at 1.1 s each.
  It now first tries the same range with only the omitted event, and keeps that result if the fault depends on the range. A diagnosis that holds a range for over 5 s is a stall with a reason.
- Seed 335863010 has to stall, but its audit took 16 to over 40 s while 5% of its requests hung. The latency that sizes the hedge delay included the wait for the hedge,
  so each hanging request doubled the delay. Each attempt now reports its own. But the reason still took 12 to 29 s to appear, in three runs.
  The main cause is that a hedge's pruning error does not end the wait, so each hanging request takes its timeout of 3 to 10 s. Accepting that error would let a fast pruned backend
  always beat a slow archive behind the same URL. The expected failure is `test_pruning_error_of_a_hedge_ends_the_wait_for_a_hanging_request`.

Rejected: calling every pause of 30 s a stall. An honest audit under a low rate limit takes longer.

**Tests.** Causes 2 and 3 are expected failures in `tests/ingest/test_slow_progress.py`: `test_chain_with_a_late_first_block_is_read_from_a_node_without_old_headers` and
`test_large_block_is_read_from_a_node_without_old_headers`. The fixes have `test_logs_that_a_pruned_backend_adds_do_not_limit_the_size_of_a_range`, `tests/rpc/test_truncation_counts.py`,
`tests/ingest/test_diagnosis.py`, `test_backfill_of_irregular_logs_does_not_pause` and `test_hanging_requests_do_not_raise_the_hedge_delay`.
