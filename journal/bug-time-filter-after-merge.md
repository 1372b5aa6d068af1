# Time filters missed events in records with only some timestamps

Found by an independent tester (a model). With a provider whose logs lack timestamps and a chain id that is not known to be ordered, a
time filter returned 0 of 10 events with HTTP 200, in pages, exports, SQL, streams and `/children`. It began when
compaction merged head records, which have timestamps, with a backfill record, which has none.

**Cause.** `narrow_by_time` took the union of two ranges: that of the records whose rows all have timestamps, and that
of the timeline, which has the timestamps of the rows that lack one. A stored timestamp in a mixed record was in neither.

**Fix.** A mixed record is in range unless its highest stored timestamp is below `from_time`. The reader was changed and
not the writer, since stores already have such records. The other users of a record's time bounds
(`narrow_by_record_times`, the row groups' bounds, the partition sizes) were read and are right.

**Cost.** A query for an earlier time also scans from its range up to the last mixed record. Row groups that have all their
timestamps are still skipped. Not measured.

**Test.** `test_time_bounds_are_exact_in_records_with_only_some_timestamps`.
