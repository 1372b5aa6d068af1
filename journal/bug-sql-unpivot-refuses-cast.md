# SQL refused a cast to TIMESTAMP in `UNPIVOT`

**Found by** an independent tester (a model), as a regression of [bug-sql-time-with-spaced-offset.md](bug-sql-time-with-spaced-offset.md).
`UNPIVOT … ON a, b::TIMESTAMP` failed with "UNPIVOT clause must contain exactly one column", also for a DATE.

**Cause.** The entries of `UNPIVOT` were converted like the values of `PIVOT`, by an expression that repeats its operand.

**Fix.** The plan shows these entries, so they are checked like any other cast. One that parses a computed string goes through a plain, strict
cast to TIMESTAMPTZ, which has one column reference.

**Limit.** In a query that casts a computed string, a string of `UNPIVOT … ON` that is unreadable, or has a space before its offset, is an error,
also with `TRY_CAST` (`test_unpivot_reads_any_computed_string_with_try_cast`, expected to fail). A string's cast within `TRY` stays refused, since
it would drop the row of a valid time. A cast in the subquery has neither limit.

**Tests.** `test_unpivot_casts_its_columns` and `test_unpivot_does_not_drop_a_readable_time_under_try` in `tests/query/sql/test_exactness.py`.
