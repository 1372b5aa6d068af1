# A cast to TIMESTAMP kept a time filter from the index

**Found by** an independent tester (a model), as a regression of [bug-sql-time-with-spaced-offset.md](bug-sql-time-with-spaced-offset.md). Beside
`strftime(…)::TIMESTAMP`, a filter on `block_timestamp::TIMESTAMP`, or against `(SELECT …)::TIMESTAMP`, scanned the whole chain. On 2 million events
it took 1.22 s and 1.92 s instead of 0.06 s and 0.18 s. The rows were right.

**Cause.** One computed string sent every cast of the query through a lambda, whatever its operand's type. DuckDB then kept the cast of the
column, and `ConstantEvaluator` took the lambda's parameter for a column.

**Fix.** A cast stays as it is if the plan shows its operand as a date or a timestamp. The next pass checks it again, and converts all casts if
one still parses a string. Casts of equal operands are treated alike, for `GROUP BY`. A lambda's own parameter is no longer taken for a column.

**Limit.** Qualifiers are ignored, so a time is also converted if a string with the same column name is cast. That costs only time.

**Wrong guess.** The operand's location seemed to identify it in the plan, but column references have none. The cast's location is kept even
where DuckDB omits the cast.

**Tests.** `test_time_filter_with_a_cast_reaches_the_index_beside_a_computed_time` in `tests/query/sql/test_distribution.py`, and
`test_string_keeps_its_offset_beside_a_cast_of_a_time_with_its_name` in `tests/query/sql/test_exactness.py`.
