# Events got the timestamps of abandoned blocks

**Found by** an independent tester (a model), with logs without `blockTimestamp` and a backend that had stopped on a fork.

**Cause.** Headers were read by number, and their hashes were never compared.

**Fix.** A header must have the hash of its block's stored rows, or it is requested again. Headers of blocks without rows are stored too, and
others are derived from them, so each batch also has an [anchor](bug-abandoned-tip-finalized-after-downtime.md). On a chain whose logs never have
their header's hash, one request by hash shows that, and only the anchor remains.

A second tester showed that decoding each row with its data took a 512 KiB buffer, which paused the leader for 0.7 s in 850 blocks, and skipped
the check for a larger row. The data is no longer decoded (`test_first_rows_are_those_of_the_requested_blocks`).

**Cost.** One more call in each batch of 16 headers, and the leader reads one row group for each block.

**Test.** `test_timestamps_are_not_those_of_a_stopped_backend`.
