# At a cluster's first start, some coordinators began their terms seconds late

**Found** in runs of 300 workers beside 49 chains, with six coordinators. The large chain's first commit came after 8.8 and 15.6 s, against 3.9 s alone. The first guess was that it had moved as the coordinators appeared.
The logs of the second run show one term for it: the table was complete after 2.6 s, but the six coordinators began their terms after 2.6, 2.9, 4.4, 5.7, 5.9 and 10.4 s.

**Cause,** from reading the code. Before its first term, a coordinator adds checksums to the items of early formats, unless a marker says that this is done. A new store has no marker, so all six began.
The first finished at once, and its chains began to write. The others went on through those growing logs, 16 entries a round trip, while 300 workers connected.

**Fix.** The migration reads the marker again with each page.

**Test.** `test_migration_ends_once_another_coordinator_has_finished_it` in `tests/metastore/test_item_checksums.py`.
