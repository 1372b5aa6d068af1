# Review of the fault tests that changed with the backfill

By an independent tester (a model), who wrote none of the changes. It covers `git diff 8fc33a01 71e4cf2f` of `tests/ingest`, `tests/scenarios`, `tests/rpc`, `tests/worker` and `tests/promises`.
The two fixes below and their tests are the reviewer's own, and nobody else has checked them.

## Weakened

| Test | Change | Result |
|---|---|---|
| `test_full_blooms_of_blocks_without_logs_give_only_four_suspects` | A short history replaced the long one, whose gap search was removed | **Restored**: it runs with both. See the first regression |
| `test_search_of_an_honest_endpoint_stays_within_its_budget[long]` | 256 calls became 0, for the same reason | Now 48 |
| The same, `[dense]` | 0 calls became 4 | Kept: they pay for a new check |
| `pruning/quiet_contract`, without a root | A known failure became `UNDECIDABLE`, which allows a wrong answer | Kept: `honest/two_failed_transactions_precede_a_quiet_contract` is the honest provider that answers alike |
| `test_probe_above_pruned_blocks_counts_only_while_their_finding_exists` | Replaced by a test of five resets | Kept: it tests the epochs that replaced that rule. It has no case with a `history_start` |
| `test_long_steps_are_late_…` | Reads are late at all of their blocks' time, not half, and only with a backlog | Kept: receipts are given up less often |
| `test_a_task_gives_its_memory_to_a_lower_one_although_it_advances` | The stall timeout is 60 s once the lower task starts | Kept: it changes the timing, but the assertions are the same, and the test before it covers the timeout |
| `test_session_with_a_new_leader_reuses_the_connection_to_it_as_a_standby` | Deleted | Kept: those connections no longer exist. The three other tests of the two deleted files are in `test_leader_link.py` |
| `test_only_findings_that_may_be_unsaved_are_repeated` | `discard_chain` is not tested | Kept: the method is gone |
| `test_match_topics_…[0]` | The empty list of topics is dropped | Kept: the classifier gets an empty class in every case |

Two new rows allow more than one might expect. `pruning/hole_of_one_contract_after_bursts_that_have_spent_the_budget` allows wrong reads, and runs only with a root.
Without one, the hole stays wrong. It is no regression in the case tried: on 40,000 bursty blocks, 311ec84 served that hole too, and three other kinds.
`portal/rare_log_missing`, `creation_missing` and `rare_false_log_across_restarts` allow wrong reads until the recheck, as the manual says.

Stricter than before: `known_failures.txt` is empty, the `second_endpoint_*` rows must be exact instead of repaired, and the promise checker excuses no fall of the finalized block during a log fault.

## Two regressions that no test had

Both were shown with `chainfill run` against the table's provider in real time, at 100 calls a second. Counts over 10 or 20 seeds are from virtual time. Only the time before the recheck counts.

**A log index that lacks half of the blocks in the newest third** of 30,000, with a log in one of 7 outside its bursts. 311ec84 noticed it before serving in 3 of 4 runs, and 71e4cf2f in 0 of 2.

| Headers of the gap search in a long history | Noticed | Admission's calls in the budget's test, of at most 203 |
|---|---|---|
| 0 | 3 of 10 | Passes |
| 48 | 9 of 10 | Not run |
| 112 | 10 of 10 | 283 |
| 24, without the state roots at the ends of a gap | 13 of 20 | 203 |
| Four times the distance between logs, at most 48, in the newer windows, without those roots | 9 of 20 | 185 to 197 |
| The same with the roots (chosen) | 13 of 20 | 185 to 195 |

So this is only partly restored: a sure detection does not fit into 200 calls. The row is `omissions/ranges_lack_half_of_the_newest_third_of_a_long_sparse_history`.

**An estimated hint beside a backend that cuts inner logs at the stated cap.** A response that filled the cap within the suggested range was taken as complete, as if the endpoint had counted
the logs of that range. Up to 89 blocks were wrong, and none in four runs of 311ec84. Inexact hints are reported of real providers. That order of a cap is invented.

| A filled hint is trusted | Wrong, of 40 |
|---|---|
| Always | 4 of 8 that were run |
| Until a suggested range is refused | 4 |
| And only after two were served | 1 |
| And only after four were served (chosen) | 0 |

A provider whose estimates hold four times in a row can still pass. The repetitions that this adds, up to four for each cursor, were not measured against the floor.
The row is `caps/inner_of_200_on_a_backend_beside_estimated_hints`.
