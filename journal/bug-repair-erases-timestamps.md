# Under `block_timestamps = false`, a repair erased timestamps without a rollback

**Found by** an independent tester (a model). Blocks that were followed at the head have their header's timestamp. After a repair from a provider whose logs have none,
45 of 45 events had a null timestamp, and cursors and the sink kept the old values.

**Cause.** The comparison of records assumed that the timeline stands in for a missing timestamp. With this setting there is no timeline. A cursor's comparison across an `apply` made the same mistake.

**Fix.** With this setting, a timestamp that only one version has is a change in both comparisons. It is published without the second fetch that other changes need:
behind backends of which only some send timestamps, two fetches might never agree.

**Cost.** With this setting, a repair of followed blocks rolls consumers back although only timestamps change.

**A log of two sources.** A second tester added a source for logs that another had saved with their header's timestamp. The new copy had none, so the sink's table had
66 timestamps, and SQL 23. Serving only nulls would have been simplest, but takes the timestamps from bots that follow the head. Instead a scan looks for rows without a timestamp
in the other partitions' records that have any and declare the event, which works in existing stores. Where all records have timestamps or none has, it reads nothing more.
A change of one source is repeated in the change feed for those that can share its logs. A child takes the timestamp of its creation event; a cursor of children is not rolled back if only that becomes or ceases to be null.

**Test.** `test_null_timestamp_differs_from_a_value`, `test_log_of_two_sources_has_one_timestamp_under_every_filter`.
