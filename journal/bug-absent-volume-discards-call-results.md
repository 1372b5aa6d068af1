# Call results were discarded when their volume was absent for 90 s

**Found by** an independent tester (a model). The objects' directory was empty for 100 s. The events returned with it, but the table answered 503 although its file was intact.

**Cause.** After 90 s the leader dropped a page that it could not read, with no replacement.

**Fix.** The page is [retired](retaining-derived-rows.md) instead. Its blocks become a gap, which the runner fills from an endpoint or, once it is back, from the file.
The catalog marks the object as absent: the collector spares it, and backups, replication and scrubbing ignore it. It costs one key in the checkpoint for each such object.

**What failed.** My first fix left the page in its timeline. A second tester showed that a page which is lost for good then kept the frontier at the head, made every `backup --segments` fail, and stopped the sink's views.

**Tests.** `test_lost_page_lowers_the_frontier_and_stays_until_its_file_returns` and `test_rows_in_use_cannot_be_discarded` in `tests/coordinator/test_derived_retention.py`.
