# The sink exited when PostgreSQL restarted behind PgBouncer

**Found by** an independent tester (a model), in 5 of 5 fast shutdowns during a load. No row was wrong.

**Cause.** psycopg got two results where it expects one, presumably the server's error and then the pooler's. It raised `ValueError`, or an error without a SQLSTATE, and neither was retried.

**Fix.** After such an error the sink sends `SELECT 1`, and retries if that fails too. That covers the parallel loads' connections. Listing the three messages that were seen would have missed others.

**Cost.** None.

**Test.** `test_sink_retries_a_copy_that_is_terminated_behind_a_pooler`.
