# SQL dropped the offset of a time that was built by concatenation

**Found by** an independent tester (a model). `('2024-05-01 00:30:00' || '+02:00')::TIMESTAMP` was 00:30 UTC, with HTTP 200.

**Cause.** DuckDB's cast to TIMESTAMP drops an offset. The checks looked only for constants that were a whole time, so a computed string or a
`string` argument passed.

**Fix.** The plan may parse a TIMESTAMP only from whole constants, which are converted. If it parses anything else (text, JSON, an enum or a variant,
at any depth), the query's explicit casts go through TIMESTAMPTZ. A conversion that remains, such as in `=` or `from_json`, is refused. Casts in the
arguments of table functions and in `PIVOT` always go through TIMESTAMPTZ, since no plan shows them.

A review found that DuckDB also converts constants implicitly while it binds, as in `unnest(['…+02', make_timestamp(…)])`. A constant with an
offset that leaves no trace in the plan is now refused unless the query also binds with it as a VARCHAR.

**Cost.** `block_timestamp = a || b` needs a cast, and so does a constant with an offset in `date_diff('day', '…+02', now()) + 1`, which was right.
A computed string with a space before its offset became unreadable, until [a later fix](bug-sql-time-with-spaced-offset.md). A query that casts
anything but a constant to TIMESTAMP is printed and parsed once more.

Conversions of constants alone stayed unseen until [a later fix](bug-sql-folded-offset.md), which also replaced the check with a VARCHAR.

**Wrong guesses.** Editing only the casts that the plan shows missed `epoch((a || b)::TIMESTAMP)`, which DuckDB folds, so the operand is marked.
The marker on constant casts looked redundant then, but it also keeps the expression around them from being folded.

**Tests.** `test_computed_time_*` and `test_time_constant_that_is_converted_during_binding_is_refused` in `tests/query/sql/test_exactness.py`, and
`test_constants_keep_their_case_and_offset` on real processes. Three expressions that were refused now have their exact values checked.
