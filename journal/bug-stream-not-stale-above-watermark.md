# A stream above a lowered watermark never became stale

**Found by** an independent tester (a model). A stream had started at the head, and a finding in older blocks lowered the watermark below finality. The provider then
went down during a reorg. 12 s later the heartbeats still had `stale: false`.

**Cause.** Staleness was judged by the chain's watermark, which was finalized or null, and not by the blocks that the subscriber had.

**Fix.** A subscriber whose last block is above the watermark is stale unless that block is finalized or freshly confirmed.

**Cost.** Such a stream can be `stale` until the repair ends, although the provider is up.

**Test.** `test_stream_above_a_lowered_watermark_is_stale_without_a_confirmation`.
