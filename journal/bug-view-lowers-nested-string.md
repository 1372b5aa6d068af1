# SQL on a view lowered a constant that was compared with a nested string

**Found by** an independent tester (a model): `WHERE args->>'name' = '0x65c7...'` on a view of `events` gave 0 rows of 60.

**Cause.** A view's column had one flag for its letter case, from a probe query that only a `VARCHAR` column got.

**Fix.** The tracer that decides the case of constants in a query now describes each text within a view's column, from the view's bound plan.
A column that joins an address and a string has both kinds, so a comparison with it is refused as in the view's SQL. The probes are deleted.

**Cost.** None. Planning a view saves a binding for each text column.

**Test.** `test_table_of_a_view_knows_which_nested_text_keeps_its_case`.
