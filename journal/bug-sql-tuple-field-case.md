# Tuple fields `a` and `A` were one field in SQL

Found by an independent tester (a model). `params."A"` had the value of `a`, and `SELECT *` failed.

**Cause.** DuckDB ignores case, and only top-level arguments were numbered.

**Fix.** The fields of SQL tables are numbered in the same way, at any depth. Parquet, CSV and the sink were right and keep the ABI's names.

**Test.** `test_tuple_fields_that_differ_only_in_case_are_numbered`.
