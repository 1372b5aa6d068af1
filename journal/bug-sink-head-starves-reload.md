# A slow head load left no time for a reload

**Found by** an independent tester (a model), by reading.

**Cause.** After the round's deadline only the first load started. With `--connections 1` and 2 s for each load of the head, a table that was being reloaded never advanced.

**Fix.** The last load of a round starts too, and copies at least one batch.

**Cost.** The next head load can wait for that batch.

**Test.** `test_reload_advances_although_each_load_of_the_head_passes_its_deadline`.
