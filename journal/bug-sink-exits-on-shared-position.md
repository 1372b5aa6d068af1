# Two logs at one position stopped the sink for good

**Found by** an independent tester (a model). A provider gave two contracts' logs one position, and `apply` added the second contract to the same source. The sink exited with `duplicate key` at every start.

**Cause.** The API keeps both logs with the provider's `log_index`, and the table's primary key was the position alone.

**Fix.** At such a violation the sink adds `address` to that table's key, and goes on. Doing so for all tables was rejected: the key is documented, and users' foreign keys need it.

**Cost.** The table is locked while its index is rebuilt, once. If a foreign key depends on the old key, the sink exits with PostgreSQL's message.

**Test.** `test_two_logs_at_one_position_extend_the_key_of_their_table`.
