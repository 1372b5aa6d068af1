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
| No query shows the log, its transaction has a receipt, and the bloom excludes it | Removed | A listed system transaction may have an empty receipt, and logs outside the bloom. The rule let such a log stand while it was shown, so the omission decided. Without a root the profile rarely learns of system logs |
| The transaction's receipt is under the root, and lacks the log | Kept | This is a proof |
| `FindingReview` ends a finding about a log that is not stored | Without a root, only once its block is saved and has no mark | As on a chain with system logs, it may be one that is yet to be stored |

**Cost.** A false log that only those two rules removed stays until `repair`, as in 0.2.0. The repair removes it, and ends the stall that it may cause.

**Tests.** `one_endpoint_removes_no_unlisted_log` is restored. The earlier fix had replaced it with a row whose log has a low index, which was less strict.
`test_receipt_removes_a_log_only_with_the_root` has the bloom. In `tests/scenarios/table/false_logs.py`, the logs that only those rules refuted now need the operator's repair.
