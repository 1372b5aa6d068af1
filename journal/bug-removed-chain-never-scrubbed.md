# A removed chain was never scrubbed

**Found by** an independent tester (a model), by reading. Its segments are kept for its return, but nothing reads them, so corrupt copies could add up unnoticed.

**Cause.** The leader ran only replication and pruning for such a chain. **Fix.** It runs the scrubber too.

**Cost.** The weekly read of those segments.

**Test.** `test_removed_chain_is_scrubbed`.
