# SQL refused `B'101'`

**Found by** an independent tester (a model): the query got 400 "DuckDB cannot describe this query".

**Cause.** The checks of exactness read the bound plan as JSON, and DuckDB returns no text for a plan with a `BIT` constant.

**Fix.** The constant becomes a cast of its digits. That alone fixed one of four test queries, because DuckDB folds a cast within an operation, so the documented remedy of a cast had failed there too.
A cast to `BIT` now gets the marker that keeps a cast to `BIGNUM` from being folded, but only after a plan without it has failed.
The first version always added it. Another tester (a model) showed that such a cast was then refused as a constant argument, as in `round`.

**What remains.** An implicit cast, as in `B'101' = '101'`, is still folded, and refused.

**Test.** `test_bit_string_constant_has_the_value_that_duckdb_gives_it`.
