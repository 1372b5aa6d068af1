# A saved system log was removed because one endpoint lacked it

**Found by** reading the [previous fix](bug-omission-deleted-a-system-log.md), which left it open.

**Symptom.** A block has a system log whose `transactionIndex` is 16 or more beyond its last listed transaction. An added endpoint lacks system logs. The log was removed, and the block served as `proven`.
With 21 system transactions in one block, the chain stalled instead.

**Cause.** `MAX_SYSTEM_TRANSACTIONS` took a high index for proof that the log is false.

**Fix.** No index removes a log any more. It is kept if its endpoint shows the transactions before it, and the block is [refused](disputed-logs.md) otherwise.

**Tests.** The rows `false_logs/added_endpoint_lacks_a_system_log_*`, which all failed before, and `test_system_log_that_an_endpoint_lacks_needs_the_transactions_before_it`.
