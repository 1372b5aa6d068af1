# A change of an argument's letter case dropped the user's index

Found by an independent tester (a model).

**Cause.** Columns were compared by their ABI names, so one whose PostgreSQL name stayed was dropped and added.

**Fix.** They are compared by their PostgreSQL names.

**Test.** `test_index_survives_a_change_of_letter_case`.
