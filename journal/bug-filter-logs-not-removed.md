# A filter never removed some logs that `eth_getFilterLogs` had returned

**Found by** an independent tester (a model), with web3.py's sequence of `filter`, `get_all_entries` and `get_new_entries`. A block arrived between the first two calls. After a reorg its logs stayed beside their replacements, and without one they came twice.

**Cause.** The result was recorded as sent only through the head at the filter's creation, but went on to the current head.

**Fix.** The whole result is recorded. That applies only to a filter with a first block: one without may hold logs from before its start, and moving its cursor would skip their removal.

| Option | Why not |
|---|---|
| End the result at the head of the creation | A client that only calls `eth_getFilterLogs` would never see a new block |
| Send those logs again, as geth does, and remove them too | A client that appends and deletes would hold them twice |

**What remains.** A filter does not know what `eth_getLogs` has returned, nor `eth_getFilterLogs` a second time, after a poll, or with a tag as `fromBlock`. Another tester (a model) showed those three. If such a block is abandoned before the next poll, nothing is removed. geth queues every log and its removal.
Here the abandoned rows are gone by then, and a filter runs only when it is polled. The manual had recommended that sequence, and now recommends `fromBlock`.

**Tests.** `test_get_filter_logs_counts_as_sent_above_the_head_of_the_creation`, and the expected failure `test_filter_removes_a_log_above_its_start_that_only_get_logs_has_returned`.
