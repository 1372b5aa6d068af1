# Tests that changed with the verification redesign

An independent tester (a model) compared the tests that their authors changed after 311ec84 with their earlier form. The rows of `tests/scenarios` had their own review.

## Weaker

| Change | What it hid | Now |
|---|---|---|
| The cost tests of the range fetcher subtract admission's calls, where they subtracted a fixed 2,304 to 2,324 | Two of them spend 3,722 and 3,782 calls on admission, which reads 2,048 headers at both ends of an empty run | Bounded again, at that documented cost. The earlier bound is missed |
| The campaign's malformed logs run on a chain without a root (2b8e1fba) | Its reason holds for `data` only. Under a real root, a null `transactionHash` or `transactionIndex` of an unrelated log does no harm. Its `logIndex` of 2^64 - 1 stalls the head, although the receipts as served reproduce the root: they are sorted first, so that the root proves the stored order | A stall that names a setting, where 311ec84 read no root. Open |
| The campaign's endpoint without old headers has `history_start_block` (4f980f96) | Without the key that endpoint was exact, and now stalls | [Deliberate](endpoint-admission.md). The scenarios have both forms. The campaign no longer mixes the form without the key with other faults |
| `test_replacement_machine_with_an_outdated_file_reverts_nothing` is gone | Without any `apply`, that file now reverts the config | Deliberate, and in the manual. The table had no row for an edited node that is replaced, and has one now |
| `test_key_rotation` needs an `apply`, and `test_pruned_addition` a `start_block` | Both went on without | Deliberate. Each still asserts its outcome |
| `test_receipts_refused_in_unknown_words…` no longer asserts `supports_receipts == False` | One block at the head no longer sets it | Not restored. It affects only the number of calls |

## As strict

- **A restart fetches no saved range again.** `test_crash_recovery.py` is unchanged, and runs with the recheck on. `recheck = false` is in two tests that count the logs of a config change.
  One of them had the block check off for the same reason, and the other is new.
- **`test_consumer_simulation`** gained the leader's step that clears `unchecked_blocks`. No assertion changed. The old file fails 2 of 40 seeds on the new source, with a refusal and no wrong row, and 0 of 40 at 311ec84.
  The rule that sets those marks is as it was. The new file passes 80 of 80.
- **`test_config_starts.py`** runs each sequence with 36 edits, and also checks the warning. What it lacks are the cases of the merge.
- **`is_witness_query`** exempts admission's padded queries in two tests. A repeated query of the saved source still fails. The exempt ones return 2,666 logs where the source has 300, under a limit of 3,500.
- **`test_quorum_survives_the_loss_of_a_machine_during_the_restart_of_another`** demands more than the script that it replaces, but only of etcd. That script, waiting for either kind of rejoin, passes with all roles.
  The change that it tests [let two members share an id](etcd-three-peer-rejoin.md), which is fixed.

## Not checked before

The promise checker had no log filter, and did not read `rechecked_block` or `proven_block`. In its first run with them, no fault fell into a recheck: config changes and bursts never left the workers
idle for 45 s. `run` now ends with faults that wait for it.
