# The table of provider scenarios

Written by an independent tester (a model), who wrote none of the verification.

## The problem

The redesign of verification must not turn an exact or refused scenario into a wrong answer. But the old tests called the audit's functions, patched its constants
and asserted on its state, so they could run against only one of the two designs.

## Options

| Driver | Result |
|---|---|
| The range fetcher and the endpoint pool, in process | Not built. It has no leader, repair, recheck or head, and needs an adapter for each design |
| `chainfill run` as processes | Not built. Timeouts of a minute would take a minute, or be patched |
| **`chainfill run` on one event loop, in virtual time** | Chosen. It uses only the config file and the HTTP API, so the same rows run on 311ec84 |

A case costs about 0.75 s of CPU, 36 ms for each virtual second and 0.24 ms for each call, on a heavily loaded machine. The profile is flat.
All 827 cases took 1,800 to 2,250 s of CPU there, and the deleted tests about 800 s of wall time on a nearly idle one. So `pytest` runs one variant of most rows, which
still costs somewhat more than they did. The driver does not cover several workers, etcd, process kills or reorgs.

Wrong guesses: a wait of 2 s after an exact result hid what 311ec84's block check does a minute later, so most of its "exact" outcomes below are those before that check.
A system log first shared its transaction hash with a listed transaction, which no node does.

## The review

Seed 1, by case. No stall of 311ec84 named a remedy, which is ignored in the first column.

| At 311ec84 | Now exact | Repaired | Stalled | Withdrawn | Wrong | Other |
|---|---|---|---|---|---|---|
| Exact | 530 | 2 | 15 | 0 | 0 | 2 |
| Repaired | 12 | 14 | 0 | 0 | 0 | 1 |
| Stalled | 18 | 0 | 125 | 0 | 0 | 3 |
| Withdrawn | 0 | 0 | 2 | 4 | 0 | 0 |
| Wrong | 5 | 3 | 19 | 1 | 3 | 2 |
| Stalled without a reason | 2 | 0 | 0 | 0 | 0 | 0 |
| Not run: a new setting, or a later row | 43 | 0 | 21 | 0 | 0 | 0 |

"Other" is too many calls, a stall that names no remedy, or a recheck that does not end.

Rows that were exact or refused, and no longer are:

| Rows | Now | Judgement |
|---|---|---|
| Six rows of an honest endpoint without old headers or receipts | Stalled | By design: nothing tells it from a pruned one. The reason names `history_start_block`, and the four twin rows with it are exact. None is a public report |
| `roots_become_unusable`, `receipts_have_the_wrong_gas` | Stalled | By design. `receipts_root = false` continues |
| `altering_endpoint_is_added_later` without a root | Stalled | By design: nothing shows which version is right |
| `second_endpoint_rare_blocks_and_their_receipts` without a root, `second_endpoint_system_logs` with one | Wrong until the recheck | **Worse** with this seed. 311ec84 also depended on the seed in both |
| With seed 2, `wide_ranges_lack_some_logs` and `first_of_two_logs` | Wrong until verification | **Worse, and open.** 311ec84 served no wrong event in 3 of 3 seeds |
| `index_trails_at_the_first_start_below_many_empty_blocks_with_state_roots` | Over the bound on calls | Exact after 164,000 calls, against 137,000 |

During the redesign the table also found a repair that deleted correct system logs, and two public reports that had become stalls (a lagging backend, and receipts
with other transaction hashes). It also showed that ten rows of rare omissions on short chains were served wrong until verification, which led to the search of gaps. They are fixed, except as above. The expectation of four rows was lowered from exact to stalled, for the first judgement above.

`known_failures.txt` lists the cases that don't end as expected. [undecidable-omissions.md](undecidable-omissions.md) has the omissions that remain.
