# The sink left a gap when a PostgreSQL standby was promoted

Found by an independent tester (a model). The copy had 821 of 1,245 rows below its watermark, for good.

**Cause.** A parallel load opened a new connection, which reached the promoted standby, and continued from the watermark that was cached from the old primary.
Only the fencing token was compared, and it was equal on both.

**Fix.** Every transaction compares the stored cursor and the watermarks of its tables with the cached ones, and the sink reads its state again if they differ.

**Cost.** One more query in each transaction.

**Test.** `test_rows_that_the_database_has_lost_are_loaded_again`.
