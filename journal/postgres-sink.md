# The PostgreSQL sink

The copy must be exact through reorgs, repairs and config changes, load near the speed of `COPY`, and reload only what changed.

## What it reads

| Option | Outcome |
|---|---|
| `/stream` or pages | One cursor for the chain, so a new source rolls every table back to its start block. A log of two sources appears once. JSON needs a Python object per row. Not built |
| One cursor per table | A request per table and block, and no common snapshot, so two tables could be on two branches. Not built |
| `format=csv` | It puts `'` before strings that look like formulas, and has U+0000, which PostgreSQL refuses. Not usable |
| `/changes` and `format=copy` | Chosen. One feed position, changes by table, and one scan for all tables. The server's readers write the CSV, so the sink only forwards buffers |

The feed cursor has no block position. Each table has its own watermark, so one table can reload while the others follow the head.
It names the deployment's namespace, since the epochs of another deployment say nothing. A restore changes the namespace too, and so
reloads more than it must.

## Speed

`python -m benchmarks.sink --scale 0.5`: 5 million rows, PostgreSQL 15, a busy 32-core machine, one run each.

| Version | Rows a second | Of a plain `COPY` with the same key |
|---|---|---|
| One transaction and one connection for all tables | 128,000 | 74% |
| Long ranges table by table, on 4 connections | 268,000 | 149% |

The first guess was that a thin pipe into one connection would do. But a PostgreSQL backend takes over 5 µs for one of these rows, so
only more backends help. The largest table now sets the time. Loading one table on several connections would need rows that are visible before
their watermark, or partitions that are attached afterwards; neither was built.

Parallel loads can't all update one row, so the chain's watermark is a view, and writers are fenced by a token that they lock `FOR SHARE`.

## Deleting

`TRUNCATE`, and `DROP` with `CREATE`, are not MVCC-safe: a reader with an older snapshot would see an empty table under the old watermark.
So rows are deleted and columns altered in place, which also keeps the user's indexes and views.
