# SQL refused casts in a table function with "Could not convert string '' to BOOL"

**Found by** a review of the checks for folded constants. It hit `FROM unnest([1000::BIGNUM])`, such a value of a `PIVOT`, and `range('2024-05-01'::TIMESTAMP, …)` beside any constant with an offset.

**Cause.** The marker that keeps a cast from being folded works by failing. A table function raised that error. `TRY` folded it to null, which hid an inexact cast.

**Fix.** While the plan is checked, such an argument gets a subquery, so DuckDB plans it instead of evaluating it, and such a `TRY` gets a marker too. A pivot's casts of digits and times get none. No cost.

**Tests.** `test_table_function_accepts_checked_casts`, and two cases of `test_inexact_expression_is_refused`.
