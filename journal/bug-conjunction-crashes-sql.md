# `count_if(a AND b)` crashed the SQL process

**Found by** an independent tester (a model): a 503 on every try, for `AND`, `OR` or `BETWEEN` as the argument of a function or cast.

**Cause.** DuckDB's JSON plan gives a conjunction no type, and `get_type` expected one. No generated query had a conjunction there.

**Fix.** A conjunction is a `BOOLEAN`. The grammar of the seeded tests now puts conditions into `count_if`, in queries and in views.

**Cost.** None.

**Test.** `test_condition_holds_in_exact_arithmetic`, and `tests/query/views/test_single_blocks.py`.
