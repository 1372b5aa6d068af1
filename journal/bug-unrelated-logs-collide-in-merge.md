# Two unrelated logs with `logIndex` -1 stalled a backfill

**Found by** the provider fault campaign, seeds 789928451 and 789928512.

**Symptom.** A task repeated "two logs with block_number 55394, transaction_index 24 and log_index 4294967295 differ in address" without end.
No source needed either log.

**Cause.** Before its children are known, a task keeps every log with a child's event. The parser leaves out such logs if they share a position within
one response, and checks them once the children are known. These two came from different filters, and collided only in the merge.

**Fix.** After a conflict, the merge offers the logs with index -1 in the affected blocks to the same `InvalidLogScope`. A log of a declared contract or
a known child stays, so a conflict between two of them still stalls. If an omitted log turns out to be a child's, the task fails before it saves the range.

**Cost.** None without a conflict.

**Rejected.** Raising `AddressFilterRequiredError`, to get a discovery pass first. The leader plans that pass by the endpoints' limits, which a conflict does not change.

**Tests.** `tests/ingest/test_unknown_log_index.py`.
