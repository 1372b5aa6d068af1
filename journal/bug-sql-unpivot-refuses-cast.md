# SQL refused a cast to TIMESTAMP in `UNPIVOT`

**Found by** an independent tester (a model), as a regression of [bug-sql-time-with-spaced-offset.md](bug-sql-time-with-spaced-offset.md).
`UNPIVOT … ON a, b::TIMESTAMP` failed with "UNPIVOT clause must contain exactly one column", also for a DATE.

**Cause.** The entries of `UNPIVOT` were converted like the values of `PIVOT`, by an expression that repeats its operand.

**Fix.** The plan shows these entries, so they are checked like any other cast. One that parses a computed string goes through a macro with the usual
conversion, whose call has one column reference. No cost.

**First fix.** A plain, strict cast to TIMESTAMPTZ failed on an unreadable string or a space before an offset, also with `TRY_CAST`, and had to be refused within `TRY`.

**Tests.** `test_unpivot_reads_any_computed_string_with_try_cast`, `test_unpivot_casts_its_columns` and `test_unpivot_does_not_drop_a_readable_time_under_try` in `tests/query/sql/test_exactness.py`.
