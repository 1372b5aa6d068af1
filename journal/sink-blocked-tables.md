# Blocked tables and timeouts in the sink

An independent tester (a model) found two exits. With `transaction_timeout = 3s`, a lock of 6 s ended the sink, since its list of
retried errors had class 25 only as two exception types. And after a source was renamed, a dbt view on the old table ended it with
"cannot drop table", so every table stopped. A lock alone stopped all tables too, silently: they share one transaction.

## Which errors are retried

The SQLSTATE alone decides, in `sinks/postgres/errors.py`, no longer psycopg's exception hierarchy, which files the timeouts of class 25
under `InternalError`. A value that a user's index or trigger refuses still ends the sink, as documented.

## Isolating a table

| Option | Outcome |
|---|---|
| A savepoint around each table's statements | Not built. One scan feeds several tables, and a timeout ends the session, so a savepoint does not survive it |
| `SET LOCAL transaction_timeout = 0` | Not built. It overrides the administrator's limit, and does nothing against a pooler's or a watchdog's |
| Roll back, mark the table, and repeat without it | Chosen. The usual path has only a `lock_timeout` more. The table is retried in transactions of its own |

The feed has one cursor for the chain, so a change that a blocked table misses would be lost. It is saved in `chainfill.backlogs`, with the cursor.
Only lowering the watermark was simpler, but a repair of one block behind `CREATE INDEX` would then load all later blocks again.

A table that waits to be dropped is known by its OID. By name, the sink would drop a user's table that had replaced it.

## The conflict with "one branch"

If a locked table has rows of an abandoned branch, either the other tables wait, or a join sees two branches. They wait, since the other choice is a
silent wrong answer. To make that rare, `/changes` tells a reorg from other changes (`reorg_block`), and the sink remembers each table's last row:
the watermark of a table without new events advances while it is locked, and an exclusive lock forbids looking.

## Timeouts

A time limit alone does not guarantee progress, since it is checked between batches, and one batch or one `DELETE` can exceed the timeout. So the blocks
are limited too: a quarter after each aborted transaction, twice as many after each quick commit. A table is isolated only at the second abort in a row, so that
a restart of the database leaves no outdated row above a watermark.

| 1.74 million rows into PostgreSQL 17, one run each on a busy machine | Before | After |
|---|---|---|
| No timeout (two runs) | 5.9 s, 5.2 s | 5.0 s, 5.0 s |
| `transaction_timeout = 500ms` | Exits after 2.2 s | 12.5 s |
| All rows replaced by another deployment's, at 250 ms | Not run | 33.4 s |

**Tests.** `tests/sinks/test_blocked_tables.py`.
