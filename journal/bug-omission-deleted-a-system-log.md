# An omission deleted a saved system log

**Found by** an independent tester (a model), an hour after the [fix for false logs](bug-false-log-outlasts-its-fault.md) had introduced it. No release has it.

**Symptom.** The only endpoint serves system logs with `transactionIndex` 0xffffffff, and they are saved. Then its `eth_getLogs` omits them, for good or for 10 s.
The block check rolled each block back and deleted the log (2 of 2 runs).

**Cause.** That fix called a log false if no query showed it and its transaction lay 16 or more beyond the block's last. No header commits to a system log,
so the only evidence was one omission and a threshold.

## Fix

| Rule | Now | Why |
|---|---|---|
| An unlisted transaction far beyond the block | Removed | Nothing bounds a system log's index |
| No query shows the log, its transaction has a receipt, and the bloom excludes it | The block is [refused](bug-false-log-outside-the-bloom.md) instead | A listed system transaction may have an empty receipt, and logs outside the bloom. The rule let such a log stand while it was shown, so the omission decided. Without a root the profile rarely learns of system logs |
| The transaction's receipt is under the root, and lacks the log | Kept | This is a proof. It no longer uses receipts that were judged as those of a chain with system logs: the shared profile may learn that only after the settlement |
| With two endpoints, an unlisted transaction 16 or more beyond the block needs the word of both (older) | It no longer applies to a negative index, or to a stored log that neither shows | Both may have pruned it |
| `FindingReview` ends a finding about a log that is not stored | Without a root, only once its block is saved and has no mark | As on a chain with system logs, it may be one that is yet to be stored |

The stricter review made `queries_have_the_system_logs_and_half_of_the_others` stall without a root. That row had passed only because the review twice took true logs for false ones.
Admission found no workaround for a block whose system log only the hash shows, and whose other logs only the receipts show. It now asks the hash only for what the
receipts lack, and the row takes 20 virtual seconds instead of 50. The review now counts the logs of all routes together (`tests/coordinator/test_finding_review.py`).

**What remains.** If one endpoint shows a log at a positive index 16 or more beyond the block and another lacks it, it still counts as false. Without that threshold
one faulty endpoint could add any log beside an honest one, or stall the chain. No chain is known to number its system logs so.

**Cost.** A false log that only these rules removed stays until `repair`. The repair removes it, and ends the stall that it may cause.

**Tests.** `one_endpoint_removes_no_unlisted_log` is restored. The earlier fix had replaced it with a row whose log has a low index, which was less strict.
`test_receipt_removes_a_log_only_with_the_root` has the bloom. `two_omissions_remove_no_unlisted_log`, `other_endpoint_removes_no_log_with_a_negative_index` and
`test_receipt_outside_the_root_removes_no_log_before_the_profile_is_shared` have the cases that were found by reading the code. In `tests/scenarios/table/false_logs.py`, the logs that only those rules refuted now need the operator's repair.
