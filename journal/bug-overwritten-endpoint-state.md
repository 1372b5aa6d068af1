# An older endpoint state could replace a newer one

**Found by** a review of the [recount's fix](bug-skipped-head-recount.md). It was not seen on a running indexer.

**Symptom.** A crash could lose a pending recount, or the range that an endpoint had served, although their blocks were committed.

**Cause.** Each chain's commits and the progress report wrote the same key, and each exported the state before its transaction. The slower write won.

**Fix.** `EndpointStateWriter` holds a lock from the export to the end of the transaction. The periodic write may be applied after its timeout,
so it is also conditional on the value that it replaces.

**Cost.** Commits of different chains that both save the state wait for each other. One more read each second, and a write if the state has changed.

**Test.** `test_delayed_write_does_not_replace_a_newer_state`.
