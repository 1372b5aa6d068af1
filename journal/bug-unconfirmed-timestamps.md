# A wrong timestamp was served beside an honest endpoint whose logs have none

**Found by** an independent tester (a model). The [first fix](bug-proven-block-has-wrong-timestamp.md) left it to the block check.

**Cause.** The recheck compares timestamps only with those of a response, so a response without any confirmed them all.

**Fix.** A stored timestamp counts as rechecked only beside another log's or its header's.

- Admission and the recheck report an endpoint whose logs lack timestamps. The fetches from the other endpoints then save none, and the leader takes them from headers, as it does for that endpoint's own blocks.
- The recheck compares the few that were saved before with their headers.

| Option | Why not |
|---|---|
| Compare every such timestamp with its header in the recheck | The watermark would wait for a call for each block with events |
| Check only that timestamps ascend, and a sample of headers | A rare timestamp that is a little wrong would pass |

**Cost.** Such a pair takes a header for each block with events, instead of for the blocks of one endpoint. The watermark does not wait for those. The row took 1,400 calls instead of 1,205.

**What remains.** The comparison is left out where it would take a header for each block of the history: for an added endpoint, and for blocks that were saved under `"fetched"`.
The second is every store of 0.2.0, whose upgrade would wait for a header of each block with events. Its expected failure is the row `second_read/raised_level_corrects_a_timestamp_beside_logs_without_one`.
[A portal](bug-portal-timestamp-unconfirmed.md) was left out too.

**Tests.** The rows `second_read/timestamps_are_wrong_beside_logs_without_one*`, which had 17 and 14 wrong blocks.
