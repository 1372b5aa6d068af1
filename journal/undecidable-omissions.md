# Omissions that verification finds late or never

Written by an independent tester (a model). Commit 311ec84 listed eleven kinds of missing events. These are their rows in `tests/scenarios`, with one endpoint
and default settings, for seed 1. *Repaired* and *withdrawn* mean that wrong events were served first. The rows' chains mostly have 300 to 6,000 blocks:
on a longer one, a sample hits a rare fault less often, so "exact" can become "repaired".

| Kind | Rows | Outcome |
|---|---|---|
| 1. A few blocks are omitted, or a sparse range is empty twice | `log_index_lacks_one_block`; `sparse_range_is_empty_twice` | Exact, since admission searches the gaps of a chain this short |
| 2. Silent pruning of sparse logs | `one_log_below_a_first_transaction`; `one_log_far_below_the_next`, `child`; `quiet_contract` | Stalled; withdrawn; withdrawn with a root, else **wrong** |
| 3. Some contracts are pruned below the first header | `contract_well_below_the_first_header` | Stalled |
| 4. A minority of backends cuts long lists | `long_address_lists_are_cut_on_10_percent_of_the_backends` | Exact |
| 5. Long topic lists lack blocks | `long_topic_lists_lack_half_*` | Exact |
| 6. Pruning behind a round count | `contract_among_100_logs_a_block` | Stalled |
| 7. A shard boundary and a cap of inner logs | `shard_boundary_and_a_cap_of_inner_logs` | Exact |
| 8. System logs are served only by hash | `one_system_log_is_served_only_by_hash` | Repaired |
| 9. Logs trail the finalized headers at the first start | `index_trails_at_the_first_start_far`; `…_below_many_empty_blocks_*` | Exact; over 60,000 calls (exact after 164,000 with state roots) |
| 10. A new block is served before its last logs | `block_is_indexed_90_seconds_after_later_ones`; `…_after_later_ones_without_receipts` | Exact with a root, else repaired; repaired |
| 11. Irregular caps of inner logs | `partition_of_77_begins_after_larger_responses`, `three_backends_differ_by_a_block` | Exact |

With an honest second endpoint, the 21 kinds of omission in `table/verification.py` all end exact or repaired, except that two versions of a log without
a root are refused. With `required_assurance = "proven"` none is ever served.

## Lower bounds

**Kinds 1, 2 and 8.** Take an honest node of a chain of N blocks, and a faulty node of the same chain with one more log in block b, which its range queries omit.
Apart from the hashes, which chainfill does not recompute, they differ only in the header, the receipts and the logs by hash of block b. So telling them apart
takes a call that names b, and b can be any block: N calls in the worst case, and N/2 on average. With k such blocks it takes about N/k. A system log is in neither
the bloom nor the root, so for kind 8 that call must be a query by hash. The block check makes these calls, after the watermark has passed.

The same bound holds for a wrong `logIndex` in block b, and for a portal that omits its log.

**Kind 9.** The same holds for the blocks above the last served log, while the index trails. Once it has caught up, the recheck needs only range queries.

**Kinds 4, 5, 7 and 11** are exact in these rows, but by samples. A backend with the share p of the calls escapes n of them with the probability (1 - p)^n.

## Indistinguishable providers

**Kind 10.** Without receipts, one node has not yet indexed a block's last log, whose bloom bits an earlier log has set. On an honest node that transaction has emitted
nothing. Both serve later blocks, and answer alike until the first has indexed the log. Without a root, the same holds for a late receipt and a transaction that never gets one.

**Emptied receipts** (`pruning/receipts_are_emptied_and_blooms_are_full`, without a root). Below block 2,400 every receipt has `logs: []`, every query is empty, and
every bloom is all ones. An honest node of a chain with such blooms, whose transactions began to emit logs at that block, gives the same answer to every call. This stays wrong for good.

**Two pruned events** (`pruning/quiet_contract`, without a root). Blocks 500 and 1,500 each list a transaction, have the source's bits in their bloom, and get `[]` as logs
and as receipts, while older blocks of other contracts are complete. `honest/two_failed_transactions_precede_a_quiet_contract` is an Ethermint node with a failed call of that contract
in each of them, and gives the same answer to every call. This stays wrong for good. From three such blocks on, both are refused until `history_start_block` decides.
With a root one block suffices, since a failed transaction then has a receipt.

## Rows that were worse than 311ec84

[Four rows](scenario-table.md) were wrong until verification where 311ec84 was right. At 9a33a4af they are exact or refused with seeds 2, 3 and 4, in both variants.
