# `verify` missed a row that a `first_event` table lacked

**Found by** a review of the limits that the manual admits. An event without a row is usual in such a table, since an earlier block may have the row, so `verify` compared only the stored ones.

**Fix.** It reads the table's rows of all earlier blocks, keeps a hash of each call, and reports the first event that no row precedes.

**Cost.** 8 bytes for each row, and one read of the table below the last compared block, also for a sample. No further provider call.

**Test.** `test_row_that_a_first_event_table_lacks_is_reported_once` in `tests/cli/test_verify_derived.py`.
