# A repair of older logs ended a filter without `fromBlock`

**Found by** a review of the documented limits. ethers does not create such a filter again, so it got no further log.

**Cause.** A removal needs the whole log, and the filter had kept none from before its start. It ended even if the repair had changed none of its logs.

**Fix.** Replaced segments stay for an hour. Each API process keeps the last snapshot of 16 epochs for half that time, and compares it with the new one in the changed blocks.
If the filter's logs differ, the old ones are sent as removed. Ignoring changes before the start, as geth would, leaves a client that has read its history with wrong logs.

**What remains.** The filter still ends beyond 16 MiB of logs, if the old segment is lost, or if the process has started since the repair.

**Tests.** `test_repair_below_the_start_is_sent`, which expected the end before, and `test_repair_below_the_start_ends_a_filter_whose_old_logs_are_unknown`.
