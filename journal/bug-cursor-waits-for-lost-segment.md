# A cursor got 503 for a lost segment of its previous config

**Found by** an independent tester (a model), after restores that had lost their segments. New queries worked meanwhile.

**Cause.** To make a rollback shallow, the API compares the rows of the cursor's config with the current ones. Nothing fetches a segment that only the previous config reads.

**Fix.** If a segment is missing or corrupt, the comparison is left out.

**Cost.** That cursor goes back to the start of the changed source.

**Test.** `test_cursor_gets_a_rollback_if_the_segments_of_its_config_are_lost`.
