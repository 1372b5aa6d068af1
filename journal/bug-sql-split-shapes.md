# Split SQL plans gave wrong rows

Found by an independent tester (a model). Each of these had HTTP 200 and other rows than the unsplit query:

| Query | Cause | Fix |
|---|---|---|
| `GROUP BY ALL ... HAVING column` | DuckDB adds that column to the groups, and the fragment had another `HAVING` | Split only if `HAVING` has nothing but aggregates and aliases that hide no column |
| `GROUP BY ALL` with only constants | DuckDB does not group them, but the fragment's own aggregates did | Not split into groups |
| `GROUPING SETS ((), ())` | The fragment kept both sets, so each row counted twice | A fragment always has one grouping set |
| A column named `current_date` | It was replaced by the clock | A keyword is the clock only if nothing in the query or its tables declares that word |

`ORDER BY`, `QUALIFY` and `DISTINCT ON` were suspected of adding groups too. DuckDB 2.0 refuses those queries.
Declining every `GROUP BY ALL` with `HAVING` was rejected: `HAVING count(*) > 1` would exceed the time limit on a large chain.

**Cost.** The declined shapes send their rows to one node.

**Test.** `test_plans_agree_on_unusual_queries`.
