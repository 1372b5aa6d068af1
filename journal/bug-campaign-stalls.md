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

**Stalls of later campaigns.** A trace of each batch showed their causes. Each figure is from one run on a busy machine.

| Seed | Cause | Fix | Then |
|---|---|---|---|
| 531929109 | Behind a lagging backend, the check above a gap was a header, which was pruned | After 3 errors, a later log takes turns with it | The backfill ends. See cause 5 |
| 1056562003 | Every query without an address was empty, which passed for a trailing index for 60 s | The audit starts at once if a query by address has the log 12 times and the task's query never | 15 s |
| 1056562081 | One response that was empty at random made a shard boundary pass for a range limit of 2 blocks, which outlasted the fault | The diagnosis repeats such reads up to 12 times, unless some backends are sound | 37 s |
| 724944355 | Half of the calls of each batch drew a pruning error, so no batch reset the endpoint's failure count. The error also discarded the batch's later responses and, like a refusal for size, their gaps' confirmations | A served query resets the count, and the error discards nothing | 66 s |
| 531929014 | With half of the responses empty, one of three kinds of call failed in nearly every batch, which passed for an outage | Each kind has its own count | 79 s |
| 848845313 | A result cap read "limit exceeded". A lagging backend's `[]` counted as acceptance, so the search for the limit kept failing | At an endpoint that omits logs, an empty trial is repeated up to 6 times | 102 s, but 87 s with only the other fixes |

Seeds 531929069, 52300700 and 837253437 (`--kinds cut_start`) passed in one run without these fixes, so their causes are unknown. The first two took about 88,000 calls.
The fixes cost up to 11 more calls for each such read of a diagnosis, and 2 or 3 for each poll of a trailing index.
Resetting the failure count alone left seed 724944355 at block 34,363 after 200 s. For seed 531929109 we first used only the highest known log, which half of the backends lacked.

**5. Unlinked parents behind a backend that lags far** (seed 531929109, fixed). A `null` header was requested again only if `latest` lay above it, and both
requests reach the lagging backend in a quarter of the reads. Accepting a broken link takes many reads in a row. That is from the code, not from a trace.
Now a header is also requested up to 5 more times if `latest` is 32 or more blocks below a head of the last 30 s that included it. After a reorg that is that much shorter, those calls are wasted.
With 8 retries the seed passed in 4 of 4 runs, but they exceeded the bound of `test_head_that_a_shorter_reorg_has_removed_is_not_requested_again_and_again`. Two runs without the fix stalled earlier, in the backfill ("pruned history unavailable" at block 1, and "its responses omit logs"). Those were not traced, and may have another cause.
The test is `test_header_is_read_although_two_requests_reach_a_backend_that_lags_far`.

**A sparse start among the pruned headers.** With a required address and a range cap, the first window had too few logs to rule out pruning. It is open: accepting a declared contract's log
below `start_block` as proof [lost events](bug-kept-contract-hides-pruning.md). Rejected: reading more windows above it. The wider the spacing of the logs, the longer the pruned prefix that would pass.

**Two pauses without a `stall_reason`** showed in 36 runs with `--kinds range_start irregularities pruned_headers selective_pruning`. The first is fixed.

- Seed 335863005 made no progress for 40 s. The irregular logs only made each response slow: a diagnosis repeated a query with 24,000 logs about 60 times, at 1.1 s each.
  It now first tries the same range with only the omitted event, and keeps that result if the fault depends on the range. A diagnosis that holds a range for over 5 s is a stall with a reason.
- Seed 335863010 has to stall, but its audit took 16 to over 40 s while 5% of its requests hung. The latency that sizes the hedge delay included the wait for the hedge,
  so each hanging request doubled the delay. Each attempt now reports its own. But the reason still took 12 to 29 s to appear, in three runs.
  The main cause is that a hedge's pruning error does not end the wait, so each hanging request takes its timeout of 3 to 10 s. Accepting that error would let a fast pruned backend
  always beat a slow archive behind the same URL. The third such error [now ends the wait](verification-campaigns.md#the-stalls-traced).

Rejected: calling every pause of 30 s a stall. An honest audit under a low rate limit takes longer.

**Two open stalls of 200 runs from seed 342895857.** Both ended with their faults, and the events were exact. Neither was traced, and neither has a test.

- Seed 342896054 stalled in 1 of 2 further runs, with "its log index lacks block 58116". The chain skips 60% of its numbers, and half of the requests reach a backend that lags by 4,812 blocks.
  A guess from the code: `_IndexSearch._read_headers` discards all skipped numbers of a step if one of their reads fails, and on a sparse chain no later log then vouches for them.
  Two later runs on a busy machine failed without a `stall_reason`. One stopped at block 55,217, beside the lagging backend's head, and ended with the faults.
  The other was at block 25,418 after 200 s and 186,765 calls, and did not end in time without the faults either. Neither was traced.
- Seed 342895884 stayed `backfilling` near the head for 40 s without a `stall_reason`, and passed in 5 of 5 further runs. Its queries without topics lack half of the blocks,
  beside a lagging backend and a hidden cap. The cause is unknown.

**Three open stalls of a campaign of 160 runs.** None was traced, and none has a test. The table counts failed runs on a busy machine, those of the campaign included.

| Seed | At 13fc442 | After the later audit changes | Symptom |
|---|---|---|---|
| 240321681 | 1 of 3 | 3 of 4 | No event for 40 s, without a `stall_reason`. It ends with the faults |
| 240321710 | 1 of 3, still advancing at 200 s | 3 of 3 | Two stalls came after about 170,000 calls and outlasted the faults by 40 s |
| 240321722 | 0 of 3 | 2 of 2 | It has to stall, but does not resume within 40 s of the faults' end. In 1 of 3 later runs, whose log was kept, the plain diagnosis stored `max_range=1` while the faults were changing, so the backfill was too slow |

With `ingest/audit/` reverted to before ffa2bdb, the first two seeds stalled too, in one run each, and 240321710 outlasted its faults. With only the diagnosis by shares disabled, that seed passed once.
So those two stalls don't need the audit changes, which may still make them more frequent. The third may be a regression, and was not bisected.

**A refusal in 40 runs with `--head` from seed 950468162.** Seed 950468180 has a stopped backend, and its last read got `stale_head` after 30 s.
It repeats. The run pauses the chain while that backend's head is above finality and less than 30 s into the leader's term, which is the [known refusal](bug-lagging-node-outvotes-shorter-reorg.md). With one block 33 s later, the run is right.

**A gap of 6 s between the polls of a single endpoint with 20% errors** was seen once. On 30 such chains over 90 s, the longest gap was 3.8 s, and no read was refused.

**Four stalls of 500 runs from seed 440192146.** None was traced, and none has a test. The first three ended with their faults.

| Seed | Symptom |
|---|---|
| 440192184 | No progress for 40 s, beside a fault of topic filters and a cap by contract |
| 440192351 | The head stalled on two logs of one transaction with the log index 4294967295 |
| 440192524 | No head was reported for over 30 s |
| 440192638 | 520,534 calls, and still advancing too slowly 200 s after the faults had ended |

**Tests.** Causes 2 and 3 are expected failures in `tests/ingest/test_slow_progress.py`: `test_chain_with_a_late_first_block_is_read_from_a_node_without_old_headers` and
`test_large_block_is_read_from_a_node_without_old_headers`. The fixes have `tests/ingest/test_combined_faults.py`, `tests/ingest/test_retry_state.py`,
`test_served_query_beside_a_pruning_error_keeps_the_endpoint_healthy`, `test_logs_that_a_pruned_backend_adds_do_not_limit_the_size_of_a_range`, `tests/rpc/test_truncation_counts.py`,
`tests/ingest/test_diagnosis.py`, `test_backfill_of_irregular_logs_does_not_pause` and `test_hanging_requests_do_not_raise_the_hedge_delay`.
