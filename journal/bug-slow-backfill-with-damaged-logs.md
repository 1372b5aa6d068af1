# A few logs without topics made a backfill read every block

**Found by** `test_block_with_a_log_without_topics_is_read_from_receipts`. Its case with `null` topics on real logs exceeded 25 s in 2 of 31 runs.

**Cause.** A task reads the block of such a log from its receipts, so the audit had the intact log as a reference. If a randomly placed check of the query's shape included it,
the response's copy without topics matched nothing, and counted as omitted. The diagnosis then stored `reads_blocks` for the whole history: over 28,000 calls instead of 464, in 4 of 80 traced runs.

**Fix.** `AuditReader` remembers the logs without topics that have passed a topic condition, by transaction hash, address and data. `check_query_shape` does not count them as omitted.
A log that a task's proven result lacks is still an omission, and so is one that the topic condition excludes.

**Rejected.** Adding them to `drop_malformed_logs`. That also filters the comparison with a task's result, where it would hide a lost event.

**Cost.** No calls. None of 114 further runs timed out.

**Test.** `test_log_without_topics_is_an_omission_only_if_a_topic_condition_excludes_it`.
