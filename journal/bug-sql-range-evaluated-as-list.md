# SQL refused a long `range` for its memory

**Found by** a rerun of a script of an independent tester (a model), which exports `FROM range(100000000)`. It got 400 for exceeding `api.sql_memory_mib`.

**Cause.** The [search for strings with an offset](bug-sql-computed-time-offset.md) evaluates every expression of constants, and took the call of a table
function for one. As an expression, `range` builds a list of all its rows.

**Fix.** Only the arguments of a table function are evaluated. It has no cost.

**Test.** `test_table_function_is_not_evaluated_as_a_list`.
