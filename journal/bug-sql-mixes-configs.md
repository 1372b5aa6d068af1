# SQL mixed the configs of two chains during an `apply`

**Found by** an independent tester (a model). One `apply` renamed an argument and added a source on one of two chains. Until that chain had
backfilled, a sum over both had null for it. `SELECT count(*) FROM base.events WHERE source = 'Lending'` gave 0, where `/events` refuses.

**Cause.** Each chain switches by itself, and the union of their tables fills a missing column with nulls. A query of `events` named no
source, so the old config always answered it.

**Fix.** A table over several chains is refused while their events differ. For `events`, the query's string constants take the place of
the filters of `/events`: one that is a new or changed source, or a new event, argument or address, selects the pending config.
A pattern such as `LIKE 'Lend%'` names nothing, so the old config answers it, as it does any unfiltered query.

**Cost.** Those queries get 503 until the slower chain has switched. Tables that name their chain still answer.

**Test.** `tests/end_to_end/test_sql_during_apply.py`.
