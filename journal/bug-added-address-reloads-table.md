# One added address reloaded a whole table

**Found by** an independent tester (a model): 898 of 898 rows were rewritten for one new event.

**Cause.** `/changes` voided a table from its source's `start_block`, while cursors compare rows first.

**Fix.** `/changes` uses the cursors' comparison for each table, for up to 2 s in all.

**Test.** `test_added_address_voids_a_table_only_from_its_first_event` in `tests/end_to_end/test_refetched_rows.py`
