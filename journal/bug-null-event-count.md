# `event_count` is null while a segment is missing

**Found by** the promise checker: 37 statuses in 3.5 s, after it had damaged a segment during the recheck.

**Cause.** A record has one row count for each combination of sources. Under `required_assurance` the watermark moves through a record, and the API read the whole segment again for each position.

**Partly fixed.** An API process now reads the segment once, when the watermark enters it, and keeps the block numbers of its rows until the watermark has left. Damage in between no longer matters, and the other positions cost no read.

**Not fixed:** a segment that is already unreadable then. Two stores can differ only in how that segment's rows are spread over its blocks, so no computation on today's metadata gives the count.

| Option | Why not |
|---|---|
| A count for each block in the record | The metadata would grow with the blocks instead of the segments |
| A count in each assurance entry | A new stored format, and a watermark below a wrong block is at no such entry |
| Move the watermark only to the ends of records | Under a range cap one record takes minutes to recheck, and a wrong block would withdraw all the right ones before it |
| Report a lower watermark meanwhile | It may fall only with `branch_epoch` |

Null is a refusal and no wrong answer, the events of that segment are refused for just as long, and the status requests its repair.

**Test.** `test_status_has_the_event_count_while_a_segment_is_missing`, whose second case is an expected failure.

**Looked at again.** A status could stay at the last watermark that its process has counted. But another process of the node may have reported a higher one, and a new process has none. So the checker still accepts null for 60 s.
