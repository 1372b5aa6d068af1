# Review of the tests that changed with the block tree

By an independent tester (a model), who wrote none of the [new fork choice](fork-choice.md). It covers the head follower's part of `git diff 8fc33a01 -- tests/coordinator tests/end_to_end`.
The fixes that are marked with * and their tests are the tester's own, and nobody else has reviewed them.

**Verdict.** The replacements were not all as strict. Five kinds of fault that had been refused had become silent wrong answers.

The real runs used `chainfill run` behind scripted nodes, with a read of `latest` every 0.25 s. A read is *wrong* if it has a block that was abandoned over 5 s before.
Their baseline is the release 311ec84, since that was installed. Each figure is of one run.

## Refused before, and wrong after the rewrite

| Scenario | What hid it | Baseline | Rewrite | Now |
|---|---|---|---|---|
| One reorg, and requests that reach backends 12 s late at random | `test_lagging_backend_simulation.py` was deleted | Passed at 8fc33a01 | 23 of 120 seeded runs wrong | 0 of 120* |
| A gateway alternates every 2 to 8 s between a prompt backend and one that replays rolled-back blocks | A row of `test_lagging_node_confirms_nothing_above_an_idle_shorter_branch` became an expected failure | 0 of 312 reads wrong | 86 of 458 | 0 of 417 |
| The same every 2 s, with blocks that no poll has seen | Its other row, and three of `test_lagging_backend_is_not_taken_for_a_node_that_unwinds` | 0 of 107. Every 4 s, 42 of 131 | Not run | **Open:** 18 of 117, and 23 of 116.. [Case 6](undecidable-branches.md#6-all-samples-miss-a-backend) |
| A new leader has a right endpoint with 4 s of latency, and one that is 14 s late and grows on the abandoned branch | Only a stopped endpoint was tested beside a slow one | 0 of 91 | 40 of 135 | **Open:** 27 of 120*, until the slow endpoint has answered its first call |
| A catch-up of 900 blocks, with split batches and a backend on a fork of 300 | `test_catch_up_confirms_no_block_of_a_stopped_backend` has 100 blocks, below the 128 of a shortcut | 0 of 53 | 7 of 55 | **Open:** wrong in three of five runs. [Case 7](undecidable-branches.md#7-a-catch-up-behind-a-gateway-that-splits-batches) |

The first had two causes. The ancestor that a search by number had found was confirmed as common to both branches, although a late backend had answered that search. And an unlinked head was dropped beside its own unlinked descendant.
With repeated reorgs, a fork whose searched ancestor had been refuted also ended the conflict.* One of 25 such runs is still wrong, after a failover whose samples reach only the nine late backends of ten.

The fourth can only be closed by waiting for an endpoint that has answered nothing, as the baseline does. `test_hanging_endpoint_delays_a_new_term_by_at_most_a_block` forbids that wait. The wait has since been restored; the table below shows what became of the test.
A gateway that moves to a stopped backend for good, or for 4 s at a time, gets wrong answers from both programs.
Cases 8 and 9 of [that page](undecidable-branches.md) are also faults that were refused. They were not run here.

## Weakened assertions

| Test | Change | Action |
|---|---|---|
| `test_head_simulation.py`, for the three deleted simulations | They forbade any confirmation once a poll had shown the reorg. It allows 5 s plus `get_blind_seconds`: 53 s beside backends that are 12 s late | `test_shown_reorgs.py` allows 5 s from the first response that shows the reorg |
| | 2 seeds of 60 s, where they had 40 or 60 | Left for the time of CI. The rare interleavings that were found have their own seeds |
| | A finality depth of 64 in 60 blocks, so finality reached a fork only while converging. Nothing asserted that it never falls | `test_finality_simulation.py`, with a depth of 16. 60 runs pass |
| | No return to an abandoned branch, no endpoint that resumes, and no planted unanchored read | Not restored. `test_follower.py` has single cases of returns |
| `test_late_backend_replaces_no_finalized_block_after_a_reorg_of_the_tip` | Deleted | Not restored. The new simulation asserts the same of a backend that has stopped |
| `test_endpoint_stuck_on_a_fork_loses_to_one_that_advances` | Reads the epoch one block later, so it allows a rollback before | Left: it confirms nothing there |
| `test_tip_is_finalized_only_if_it_links_past_the_head_of_any_stopped_backend` | Accepts either branch as the tip, but checks finality after each poll | As strict for answers |
| Five tests of `test_follower.py` with a stopped or lagging backend | No longer assert which tip is stored during the conflict | Left: they still forbid a confirmation |
| `Poller.poll` | Is true only if the tip is confirmed as one of the polled blocks. So `not poller.poll(...)` passes if a lower abandoned block is confirmed | Left. This is the first wrong answer above, which `test_shown_reorgs.py` sees |
| `test_growth_beside_a_higher_head_...`, `test_higher_head_that_does_not_link_is_dropped_...` | Confirm after 30 s instead of by timestamp, and after 2 s instead of 10 s behind a gateway | Left: the rule of case 6 |
| `test_blocks_are_disputed_if_all_endpoints_move_to_an_older_head_without_a_stored_hash` | A fork of 12 blocks instead of 2 | Not restored |
| `test_endpoint_that_syncs_again_disputes_nothing_and_costs_few_reads` | 60 calls instead of 30 reads | Left: only a cost |
| `test_new_leader_does_not_wait_for_the_timeouts_of_a_hanging_endpoint` | No longer an expected failure, but its chain now grows | The idle chain still waits 21 s |
| `test_head_that_a_shorter_reorg_has_removed_is_not_requested_again_and_again` | Another length and bound, since the probes are gone | Left: only a cost |
| `test_search_on_one_node_needs_no_header_by_hash` | Allows such calls if parent hashes do not link | Left: only a cost |

The changes in `test_overruled_forks.py` and `test_deep_reorg_evidence.py` accept the right rollback as well as a dispute, which is as strict. The scenario of `test_step_size.py`, an expected failure, now passes in the simulation.

## `websocket_url`

| Fault | Before | Now* |
|---|---|---|
| The subscription repeats a head that a rewind has removed, or is 9 s late | Wrong for 25 s, and 12 s | Refused |
| It announces a reorg and grows, while the polled node has stopped or is 10 s late | Wrong for 25 s, and 11 s | Refused |
| It repeats an abandoned head beside the new branch | Refused for 30 s | Right |
| It is 3 s ahead of the polled node | `latest` refused throughout | 1 of 127 reads refused |
| A message is nested 100,000 deep | The chain's follower restarts for good | It reconnects |
| It announces one block that the polled node never has, on an idle chain | Refused until the next block | The same. It looks like a polled node that has stopped |
| It grows on another fork | Refused throughout | The same, as with two endpoints |

`test_subscription_faults.py` has the first four. No fault was found with anvil (shorter and equal reorgs, one during a downtime, a burst), a silent subscription, a reorg below finality or during a catch-up, A-B-A, or a hanging endpoint.
With eleven kinds of failing WebSocket server, the URL's key was not in the log, the status or the metrics.

## Since this review

By the author of the fixes, not by the tester. Cases 6 to 9 are refused again, and their expected failures are gone. These assertions were restored:

- `Poller.is_refused` replaces `not poller.poll(...)`, and also fails if a lower block of one branch is confirmed.
- `test_stopped_endpoint_simulation.py` is back, with returns to abandoned branches and an endpoint that resumes.
- So are `test_late_backend_replaces_no_finalized_block_after_a_reorg_of_the_tip`, the fork of 2 blocks, and the 10 s of a higher head that does not link.
