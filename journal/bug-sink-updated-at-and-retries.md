# `updated_at` stayed fresh while the copy stood still

Found by an independent tester (a model). It advanced under `--finalized` on a stalled chain, and while the sink retried a value that an index refuses. A revoked login was retried without end too.

**Cause.** The time was written before each load, whenever no table was above `to_block`. Every `OperationalError` counted as temporary.

**Fix.** `/changes` says whether the chain is current, and the time is written only after the round's loads have succeeded. Only listed SQLSTATE classes are retried.
libpq gives a failed login no SQLSTATE, so its English message decides; in another language the sink retries as before.
Reading the database's time back crashed the sink under a `DateStyle` other than ISO, so each transaction now sets it.

**Cost.** One more statement in each round.

**Tests.** `test_updated_at_of_a_finalized_copy_stops_with_the_chain`, `test_value_that_an_index_refuses_ends_the_sink`, `test_revoked_right_to_connect_ends_the_sink`.
