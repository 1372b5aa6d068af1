# An endpoint that is wrong on every query gets no special case

**Problem.** Under the default level, the scenario table still has wrong reads in the rows that set `is_every_query_wrong`. In each, all endpoints that answer give the same wrong logs to every range query, for a while or for good:

| Rows | Fault |
|---|---|
| `pruning/{quiet_contract, child, one_log_far_below_the_next, receipts_are_emptied_and_blooms_are_full}`, `argument_filters/child_is_pruned` | A quiet contract is pruned silently |
| Three of `omissions/`, four of `head/` | A few blocks or system logs are on no range query, or are indexed late |
| `numbering/`, `old_forks/`, `verification/honest_endpoint_is_added_later`, `late_evidence/log_is_altered_while_the_other_endpoint_is_down`, some of `second_read/` | The honest endpoint is absent, down or far behind, or does not exist |

**Argument.** Take a chain C, and a chain C' that lacks one log of block b. An endpoint that omits this log answers every range query on C exactly as an honest one does on C'. No number, shape or timing of such queries
tells them apart. Only block b's header, receipts or query by hash differs, and nothing singles out b. So finding the log with probability q takes calls for a share q of all blocks.
That is the block check, and `required_assurance = "proven"` waits for it: 80 million calls for a chain of 40 million blocks, where two reads take 400,000.

**Limits of the argument,** which an independent tester (a model) pointed out:

- It does not cover `verification/honest_endpoint_is_added_later`. Once the honest endpoint is added, the endpoints that answer are no longer wrong alike. Refusing the saved blocks until it has rechecked them would end the wrong reads from then on. That wait is not built.
- The 80 million calls are the cost for history. At the head it is a few calls for each new block, so those rows stay for [other reasons](wrong-reads-at-the-head.md).

**Options.** A threshold, such as "check gaps that are longer than x" or "wait y seconds before the second read", moves the undetected case to x - 1 or y + 1, and costs every honest user.
Admission already samples, and the block check already takes the least plausible gaps first. We added none.

**What helps** is a second endpoint, whose recheck is awaited, or `"proven"`. The 21 kinds of omission in `table/verification.py` are never served with either.

**Rows that the default has closed.** All others that allow wrong reads at `"fetched"` must now be exact or refused: rare omissions beside an honest endpoint, sparse ranges that are empty twice, hidden caps that begin late or end,
a portal's rare faults, false logs beside an honest endpoint, and an index that trails at the first start. The one seed that once lost half of the blocks under long topic lists was never reproduced, and its rows are exact.
