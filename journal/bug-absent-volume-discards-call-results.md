# Call results were discarded when their volume was absent for 90 s

**Found by** an independent tester (a model). The objects' directory was empty for 100 s. The events returned with it, but the table answered 503 although its file was intact.

**Cause.** After 90 s the leader dropped a page that it could not read, with no replacement.

**Fix.** The precondition of `DiscardDerivedRows` refuses blocks that the config needs. The page stays until an endpoint has replaced it or its file is back, and `derived_stall_reason` names the object.
Merges leave it out, or the small pages of new blocks would never be merged again.

**Cost.** A page that is lost for good, and that no endpoint can replace, keeps `backup --segments` incomplete until its table is removed and pruned. No timeout can tell such a page from one whose volume is late.

**Tests.** `test_lost_page_stays_until_its_file_returns` and `test_rows_in_use_cannot_be_discarded` in `tests/coordinator/test_derived_retention.py`.
