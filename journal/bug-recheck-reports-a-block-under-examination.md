# The recheck reported a block as compared while it examined a missing log of it

**Found by** a new row of the scenario table, for [provisional gaps](provisional-gaps.md). The recheck found a log behind a shard boundary that the first read had lost.
The watermark passed that block all the same, and the block was served without the log for 2 s, until its settlement marked it as wrong.

**Cause.** The cursor counts a block with a log that is not stored as finished, and relies on `Findings.settle_blocks` to keep it out of the next report.
`_anchor_lower_blocks` was awaited between the two. If the endpoint has a shard boundary there, admission bisects it for seconds, and the other queries' progress passed the block meanwhile.
Had the task ended then, the block would have stayed rechecked without the log.

**Fix.** The progress stays one range cap below the log until the settlement starts, since the examination may show that those blocks are incomplete too.

**Test.** The two `shard_boundary` rows of `tests/scenarios/table/isolated_logs.py`. Both had a wrong read without the fix.
