# Under `block_timestamps = false`, a repair erased timestamps without a rollback

**Found by** an independent tester (a model). Blocks that were followed at the head have their header's timestamp. After a repair from a provider whose logs have none,
45 of 45 events had a null timestamp, and cursors and the sink kept the old values.

**Cause.** The comparison of records assumed that the timeline stands in for a missing timestamp. With this setting there is no timeline. A cursor's comparison across an `apply` made the same mistake.

**Fix.** With this setting, a timestamp that only one version has is a change in both comparisons. It is published without the second fetch that other changes need:
behind backends of which only some send timestamps, two fetches might never agree.

**Cost.** With this setting, a repair of followed blocks rolls consumers back although only timestamps change.

**Still open.** A second tester added a source for logs that another had saved with their header's timestamp. The new copy has none, and a read of both sources merges the copies. So the sink's table had
66 timestamps, and SQL 23 (`test_log_of_two_sources_has_one_timestamp_under_every_filter`). No value is false. Reading the other sources' copies for every query was not tried.

**Test.** `test_null_timestamp_differs_from_a_value`.
