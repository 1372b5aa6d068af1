# Unobserved tasks, and caches that grew with each `apply`

**Found by** a review of the design (a model). Neither was seen in a run.

- An exception ended a lookup process's refresh of its indexes for good, without a log line. It now restarts, and the other background tasks of the API and of the lookup client report their exceptions.
- Renderers, event counters, matchers, SQL tables and schemas, views, source maps and the scanner's partitions were kept for every definition. A new entry now evicts those that were idle for two minutes, or for counters those that are no longer queried.

**Tests.** `test_refresh_of_the_indexes_continues_after_an_exception` and `test_scanner_drops_the_partitions_that_are_no_longer_read`.
