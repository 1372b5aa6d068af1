# Removing an event proved the whole history again

**Found by** an independent tester (a model). Under `"proven"`, an `apply` that only removed an event made 946 calls for receipts. With `"rechecked"` as the default, every narrowing would have repeated the recheck.

**Cause.** The narrowed part is copied from stored records, but its records got no level.

**Fix.** A copy has a subset of its inputs' logs, so it inherits the levels and passes that all of them have. The worker names the input records, and one that is no longer stored passes nothing on:
a repair may have replaced it after it was read, and the level would then be that of other rows. The tester's case now makes 15 calls for receipts.

**Cost.** Up to 8 more mutations for each mark of a copied record.

**Test.** `tests/metastore/test_copied_assurance.py`.
