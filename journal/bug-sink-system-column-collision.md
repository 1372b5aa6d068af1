# The sink exited for an event with the arguments `xmin` and `xmin_argument`

**Found by** an independent tester (a model), with an ABI fuzzer. No table of the chain was loaded.

**Cause.** `xmin` got its suffix after the names had been made unique.

**Fix.** It gets underscores until its name is unique. No existing table changes, since none could have had both columns.

**Test.** `test_renamed_system_column_does_not_collide_with_an_argument`.
