# The sink retried a login that `pg_hba.conf` rejects

**Found by** an independent tester (a model), by reading.

**Cause.** libpq gives a failed login no SQLSTATE, and the list of messages lacked this one. **Fix.** It is listed.

A server with messages in another language, or a name with one address that refuses the connection, is still retried: neither can be told from an outage.

**Test.** `test_login_that_pg_hba_conf_rejects_ends_the_sink`.
