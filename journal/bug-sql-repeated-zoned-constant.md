# SQL refused a repeated comparison of a TIMESTAMPTZ with a constant

**Found by** an independent tester (a model), as a regression of [bug-sql-bound-time-constant.md](bug-sql-bound-time-constant.md).
`block_timestamp AT TIME ZONE 'UTC' >= '2024-03-02T03:00:00+02:00'` was refused if it occurred in both `SELECT` and `GROUP BY`, or in a repeated
aggregate.

**Cause.** DuckDB binds one copy. The plan lacked the location of the other, so its constant counted as folded.

**First fix.** A constant counted as converted if the plan converted it in an equal expression of the same `SELECT`. Copies that differed in a
qualifier, used an alias or were within a lambda stayed refused.

**Fix.** The [check for folded strings](bug-sql-folded-offset.md) makes all copies unreadable alike and reads their type from the plan, so it needs no locations. No cost.

**Rejected option.** Matching the constant's text alone is what hid a folded constant in the earlier bug.

**Tests.** `test_repeated_comparison_with_another_qualifier_needs_no_cast`, `test_repeated_comparison_with_a_time_constant_needs_no_cast` and `test_folded_time_constant_is_refused_beside_a_converted_one` in
`tests/query/sql/test_exactness.py`.
