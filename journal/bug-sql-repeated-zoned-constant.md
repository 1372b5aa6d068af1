# SQL refused a repeated comparison of a TIMESTAMPTZ with a constant

**Found by** an independent tester (a model), as a regression of [bug-sql-bound-time-constant.md](bug-sql-bound-time-constant.md).
`block_timestamp AT TIME ZONE 'UTC' >= '2024-03-02T03:00:00+02:00'` was refused if it occurred in both `SELECT` and `GROUP BY`, or in a repeated
aggregate.

**Cause.** DuckDB binds one copy. The plan lacked the location of the other, so its constant counted as folded.

**Fix.** A constant counts as converted if the plan converts it in an equal expression of the same `SELECT`. The expression is the constant's
parent, whose operands decide the conversion.

**Limit.** Copies that differ in a qualifier, or that use an alias or are within a lambda, still need the cast to TIMESTAMPTZ that the error
names. A name can have another type there (`test_repeated_comparison_with_another_qualifier_needs_no_cast`, expected to fail).

**Rejected option.** Matching the constant's text alone is what hid a folded constant in the earlier bug.

**Tests.** `test_repeated_comparison_with_a_time_constant_needs_no_cast` and `test_folded_time_constant_is_refused_beside_a_converted_one` in
`tests/query/sql/test_exactness.py`.
