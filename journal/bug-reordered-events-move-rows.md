# The sink lost rows when `events` was reordered

**Found by** an independent tester (a model). SQL had 50 rows in a table, and PostgreSQL none.

**Cause.** A log that fits two events belongs to the first, but configs were compared by their sets of events.

**Fix.** Two events that can fit one log count as changed if their order changes.

**Cost.** A rollback for consumers of those events.

**Test.** `test_reordering_events_is_a_change_if_one_log_can_fit_both`.
