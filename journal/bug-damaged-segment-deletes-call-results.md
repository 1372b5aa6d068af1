# The repair of a damaged segment deleted intact call results

**Found by** an independent tester (a model). One bit flipped in a segment. Its events returned unchanged, but `call_frontier` fell from 390 to 30 for good.

**Cause.** An unreadable segment counts as changed unless its digest equals the new one, and that digest also covers timestamps and source bits. The presumed change deleted the derived rows.
So did a discarded child set, and a segment that a deep reorg could not cut.

**Fix.** All three retire the rows, and those of the same block hash are copied back ([design and cost](retaining-derived-rows.md)).
Two digests also no longer prove a change if only some rows of a record have timestamps.

**Tests.** `test_repair_with_equal_logs_and_other_timestamps_keeps_all_rows`, `test_discarded_sources_get_their_rows_back` and `test_renumbered_transactions_keep_their_fields` in `tests/coordinator/test_derived_retention.py`.
