# The sink exited at a U+0000 in an array, in a SQL_ASCII database

**Found by** an independent tester (a model).

**Cause.** The replacement character was written as a JSON escape, which `jsonb` refuses in that encoding.

**Fix.** It is written as UTF-8, like every other character. No cost.

**Test.** `test_nul_in_an_array_loads_into_a_sql_ascii_database`.
