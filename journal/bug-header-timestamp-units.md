# Header timestamps in milliseconds or nanoseconds gave the year 55840

Found by an independent tester (a model). Time filters matched nothing, and the sink exited at the first row.

**Cause.** A log's timestamp in another unit was left to the header, and the header's was taken as seconds.

**Fix.** A header's time beyond the year 9999 is divided by 1,000 until it is within it. For a time since 1978, only one unit fits.
The limit for logs, the year 2242, was not reused: a test chain may be warped beyond it. Such a value that is already stored is null in SQL, files and the sink.
An independent tester (a model) showed that time filters still missed those rows, so they are refused until a repair.

**Tests.** `test_timestamps_are_seconds`, `test_stored_timestamp_beyond_the_year_9999_is_null`.
