# A stream claimed blocks that were known to lack logs

**Found by** an independent tester (a model), by reading. After an audit finding the watermark fell, but heartbeats kept the old `to_block` with `stale: false`.

**Cause.** A finding changes no row, so cursors continue until the repair does.

**Fix.** A subscriber that has passed such blocks gets a `rollback` at once, as the sink does. A lower `to_block` alone was rejected: clients take it for their position, and would keep rows above it.

**Cost.** The events above those blocks are sent again, even if the repair changes few.

**Test.** `test_stream_takes_back_the_blocks_that_are_known_to_lack_logs`.
