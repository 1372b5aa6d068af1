# A false log outlasted its fault

**Found by** an older tester's script, which repairs a range with and without a false creation log. It passed under `"fetched"`, and stalled
under `"rechecked"`, in 0.2.0 too (2 of 2 each).

Two of the rules below [deleted true logs](bug-omission-deleted-a-system-log.md), and are gone: that of the index, and that of the bloom.

**Symptom.** The only endpoint adds a creation log, a verification stores it, and the endpoint becomes right again. Then `repair` had one of two results:

- The chain stalled with "its queries omit a log ..., and no other query has that log", and had no watermark (10 of 10 runs of the test).
- The command exited with 0, and the false child and its events stayed. Ordinary false logs stayed too, also beside an honest endpoint.

## Causes and fixes

Each one is a memory that only the log's return could end.

| Cause | Fix |
|---|---|
| The leader inserted a block's settled logs into every later fetch, also into an operator's repair | The request discards the settled logs and repair counts of its records, and voids the running verification tasks |
| While a repair had replaced one of two records, the settler copied the log back from the other | While a repair is pending, a log that no endpoint shows is not copied. The block is marked, and settled again afterwards |
| A finding about an omitted log ended only when the endpoint served it | `FindingReview` ends it if no endpoint shows the log in 8 reads, the endpoint has the block, and the log is refuted, not stored, or under an operator's repair. A refuted log that is still stored gets its block marked |
| A task that waited for the endpoint kept the log as a witness, and made the same finding again | The end of such a finding discards the running fetches |
| `repair` refused a block that the finding had kept from being saved | On a stalled chain it takes any block through the head |
| With one endpoint, receipts removed a log only if its transaction had another event of the sources | Receipts that the root or the bloom confirms also refute a log of any transaction with a receipt, and one far beyond the block's transactions (`drop_refuted_logs`) |
| A block stayed refused after three repairs, until a failover | It gets one more every 10 minutes |
| A recheck that had disputed a block withheld its level for good, if a block check had confirmed it in the recheck's place | The block's repair ends the dispute in every pass |

A pruned endpoint still erases nothing. It has no receipts that the header confirms, so it refutes no log and keeps its finding, and the removal check of `repair` is unchanged.

**Cost.** The review of a finding that holds takes about 4 calls for each endpoint, every 10 minutes, and every 15 s during a stall. One that ends takes 8 times that.
An operator's repair discards the unreported progress of the running verification tasks.

## Rejected

- **Let the endpoint's own probe end the finding** when its receipts reproduce the root. An endpoint without any system logs would pass. Only the leader has the stored log's transaction and the other endpoints.
- **Never copy a log between records unless an endpoint shows it.** An endpoint that prunes between discovery and the fetch of events is exposed by exactly that difference.
- **No verification of blocks under repair.** A repair can stall for good, and known wrong blocks would then be served.
- **Refute a log that a query still shows, without the root.** Some chains have real logs outside their receipts and blooms.

## Wrong guesses

A generator of random faults (log, routes, the calls that have it, one or two endpoints, receipts, a restart, with and without an operator) found these in the first version:

- "A marked block's log may be true and yet to be stored, so its finding stays." The mark waited for a refetch, which waited for the finding.
- "Once the finding has ended, the recheck removes the refuted log." It had passed the block during the fault.
- The waiting task's witness, the refused command, and the recheck's dispute, which the rule for a pending repair had made likelier.

## What remains

| | Why |
|---|---|
| A false log stays until `repair` if it could be a system log, or if no root is usable and the bloom has its bits | An endpoint that has lost a true log answers alike |
| It also stays if the only endpoint has served it to the recheck and the block check, unless the root refutes it in a transaction with a receipt | Nothing reads the block a third time |
| Without receipts, `repair` may exit with 1 until `history_start_block` is set | Nothing else tells a false log from a pruned one |
| An automatic refetch of an unfinalized block stalls on a false log, and names the `repair` command | It may not remove rows: without a root, the only endpoint may as well have lost a true log. The row `refetch_removes_a_false_log_of_an_unfinalized_block` is the expected failure |

**Tests.** `tests/scenarios/table/false_logs.py`, `tests/end_to_end/test_false_creation_log.py`, `tests/verification/test_settlement.py`, `tests/coordinator/test_wrong_blocks.py`
and `test_disputed_block_gets_its_level_from_the_block_check_after_its_repair`. `one_endpoint_removes_no_unlisted_log` demanded that a refuted log stays, and now has a possible system log instead.
