# A SQL table without a chain lost the chains that had switched config

**Found by** an independent tester (a model). One `apply` renamed a source of two chains, and one of them had to backfill. Meanwhile
`SELECT count(*) FROM Token_Transfer` gave 239, that chain's rows. The old config has 492, and the new one no such table.
A review of the fix found the same in `SELECT count(*) FROM events WHERE source = 'Token'`.

**Cause.** The check of [bug-sql-mixes-configs.md](bug-sql-mixes-configs.md) compared only the chains that still had the table.

**Fix.** A table without a chain is refused if one chain serves a name that the cluster's config lacks for it, and some chain does not
serve that name. The names are the table's and, for `events`, those in the query's string constants. Previous definitions are not
consulted to see whether the other chain ever had the name, since only a few are retained. A query also starts again if a chain switches
between this check and its first scan.

**Cost.** Such a query gets 503 until the switch, even if the other chains never had the name. Naming the chain still works.

**Wrong guess.** The first test removed an event from a source. That changes the source, which already gave a 400. Only a removed
source leaves the old config answering.

**Test.** `tests/end_to_end/test_sql_during_apply.py`.
