# The sink exited where `pg_settings` may not be read

**Found by** an independent tester (a model), who broke the [fix for a silent database](bug-sink-waits-for-silent-database.md).

**Cause.** That fix read the view to learn whether the server has `tcp_user_timeout`.

**Fix.** It asks `current_setting`. No cost.

**Test.** `test_transaction_needs_no_access_to_pg_settings`.
