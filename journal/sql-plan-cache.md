# Small SQL queries: cached forms and direct scans

## The problem

The daily volume of a pool with 100 swaps took 179 ms of CPU, nearly all of it fixed: the exactness checks bind the query several times, the planner binds each fragment, and 14 tasks each ran DuckDB on a few rows.

## Decisions

**No fragments for few rows.** The engine runs the unsplit query first, and the API process reads each scan as a page of up to 10,000 rows. A larger one ends the attempt. An estimate from the index would
need the conditions, which DuckDB gives only when it runs the scan. The attempt costs a large query a few milliseconds, and a pool with over 10,000 rows one wasted page. So the splitting needs no cache for small queries.

**The exact form is cached by shape.** Prepared statements were no option, since the checks depend on the constants: offsets in times, fractions, letter case. A slot is therefore only a constant that a
`WHERE` compares with a column, of a kind that has none of those. The checks run on sentinels, and the form is kept only if they come out unchanged.

| After | CPU ms, on a loaded machine |
|---|---|
| 311ec84 | 212, 139, 223 |
| Both of these | 24 to 29, of which the API process had 11 to 12 and the engine 13 to 17 |
| Tables inlined in place of views (2 ms); key-ordered copies | 15, 23, 26 |

The first and the last row took turns, with 100 fresh pools in each run. The first two changes were not measured apart. **The target of 15 ms was met in one run of three.** Of the engine's time, DuckDB's own binding
and running is about a third, and registering the table and opening the session a fifth. Pools drawn by activity mostly have over 10,000 swaps, and take 231 to 363 ms (before: 360 to 534). About 100 ms of that is the planning of the fragment,
which is not cached.

## What failed

- Two copies of one checksummed address got different sentinels, and an existing test lost its row: the case of a constant depends on what its copies are compared with. Copies now share one.
- A query that spelled out a date sentinel had the same key as another's shape, and could give it its column names.
