# SQL dropped the offset of a string that DuckDB converted while it bound the query

**Found by** a review of the [fix for computed times](bug-sql-computed-time-offset.md). `hour(from_json(to_json('2024-05-01 00:30:00' || '+02:00'), '"TIMESTAMP"'))` was 0, not 22.
So were conversions by `=`, `nullif` and `cast_to_type`, a cast within `TRY`, and those in `LIMIT`, `PIVOT … IN` and the arguments of table functions.

**Cause.** DuckDB evaluates a function's constant arguments while it binds, so the plan lacks the conversion. Plain DuckDB drops the offset too, but the docs promise UTC.

**Fix.** Each expression of constants is evaluated first. If any is a string that has a time with an offset, a copy of the query is bound in which none of those
can be folded. The query is refused if that plan converts one to TIMESTAMP, or if the copy does not bind. Other queries are not bound again.

**Cost.** One more statement for a query with such an expression: under 10 ms for `now() - INTERVAL 1 DAY`, and 2 s for a list of 3,000 sums.

Lambdas and tuples needed [a later fix](bug-sql-comparison-as-text.md).

**Wrong guesses.** `enable_optimizer = false` does not stop this folding. A volatile marker does not bring a table function's arguments into the plan, nor
does a subquery inside a macro. Marking every expression of constants would refuse computed formats, which must stay constant.
`(time, 1) = ('…+02', 1)` looked like this bug, but there DuckDB casts the time to text and converts no string.

**Tests.** `test_folded_conversion_*` and `test_string_that_loses_no_offset_is_accepted` in `tests/query/sql/test_exactness.py`.

A tester found that the first version missed an offset with a JSON escape, and refused `list.list_filter(lambda …)`, whose lambda it took for the list. Each has a test there.
