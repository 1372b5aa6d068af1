# A value of `PIVOT … IN` matched no row, although `=` matches it

**Found by** an independent tester (a model). `ON hour IN ('2024-03-02')` counted 0 rows of a TIMESTAMP column.

**Cause.** DuckDB compares both sides as text. Plain DuckDB 2.0.1 gives the same 0, and also for `1e3` against a BIGNUM, `1` against a DOUBLE or a BOOLEAN, and a DATE against a TIMESTAMP.

**Fix.** A value is refused unless its text survives a cast to the column's type, since no row can match it otherwise. DuckDB decides that while it binds a copy of the query.

**Cost.** A query with a `PIVOT` is bound once more. One with a column that was always empty now gets a 400.

**Rejected option.** Casting the values would rename the result's columns, and round `1.5` to an integer that does match.

**Tests.** `test_pivot_refuses_a_value_that_cannot_match` and `test_pivot_value_in_utc_is_matched_or_refused`.

A tester found that a mixed-case address in double quotes was never lowered (`test_pivot_value_may_be_an_identifier`).
The refusal of `IN (current_date)` looked like a regression, but DuckDB itself reads it as a string and counts 0 for today. `today()` works.
