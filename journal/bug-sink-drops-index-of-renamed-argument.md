# Renaming an argument dropped the user's index in PostgreSQL

**Found by** an independent tester (a model), with an `apply` that only renamed `value` to `wad`.

**Cause.** The sink dropped the column and added the new one, and PostgreSQL drops a column's indexes with it.

**Fix.** If all of a table's column types stay in their positions, a column whose name disappears is renamed. A name that moves to another position keeps its column.

**Cost.** None. The table is still loaded again.

**Test.** `test_index_survives_a_change_of_letter_case[renamed]`.
