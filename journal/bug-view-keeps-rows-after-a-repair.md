# A view's table kept its rows from before a repair

**Found by** an independent tester (a model). [The first fix](bug-view-and-events-on-two-branches.md) emptied the table only if the server refused the view.

**Cause.** The reload replaced the rows in one transaction. Until its commit the table had void rows under a watermark, beside repaired event tables: for up to 30 s while the server computed the view, and then for
the whole load. All views of a chain also shared one connection, so a view did not even learn of the repair while another one was loading.

**Fix.** Void rows are replaced in place only if their replacement arrives within 3 s, as in a reorg, and is one page. Otherwise the table is emptied first, and its watermark is null.
A load of several pages has a connection of its own, one at a time. A view that waits for that connection asks the server again whenever the branch epoch changes.

| Option | Why not |
|---|---|
| Empty the table at every repair | A small view, which is replaced within a second, would be empty for a moment |
| Roll the views back before the event tables, as in a reorg | The feed does not say which views a repair touches, so each repair would make all tables wait for requests and locks of all views |
| A deadline within the reload's transaction | The old rows would be deleted twice |
| A connection for each view | 50 chains with a few views each exceed PostgreSQL's default of 100 at their first load |

**Cost.** After a repair, a large view is empty until it is loaded again. A chain has one more connection during such a load. The other views now follow the head meanwhile.

**A regression of the first version**, which another tester (a model) found: with a role whose connection limit had been just enough, a view of several pages was never loaded. The load now falls back to the shared connection.

**A false lead.** That tester saw void rows for 12 to 24 s after a change of the SQL and a repair. Timing its snapshots showed that each had waited 11 s for the lock of the reload's `ALTER TABLE`, so it was that old.
The tables had been emptied. `test_view_with_changed_sql_does_not_keep_its_rows_after_a_repair` was written as an expected failure, and passes.

**What remains.** The rows are visible until their `DELETE` commits. `TRUNCATE` is faster, but waits for readers, and shows an empty table to older snapshots.

**Test.** `test_view_does_not_keep_its_rows_during_a_slow_reload_after_a_repair`. Two of its three cases failed before.
