# The sink exited behind PgBouncer in transaction mode

Found by an independent tester (a model). The error was `prepared statement "_pg3_0" already exists`.

**Cause.** psycopg prepares repeated statements. The session's time zone, on which the CSV's timestamps depend, was not safe behind a pooler either.

**Fix.** Nothing outlives a transaction: no statement is prepared, and the settings are `SET LOCAL`.

**Test.** `test_sink_follows_the_head_through_a_transaction_pooler`, with a database in another time zone.
