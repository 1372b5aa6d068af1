# The coordinator's warm-up lacked the row decoder

**Found by** an independent tester (a model), while tracing slow timestamps.

**Cause.** The leader reads stored rows to compare them with their headers, so its event loop loaded that kernel, or compiled it on a cold cache.

**Fix.** The coordinator's warm-up includes decoding. It was a wrong guess that this caused the slow timestamps: they stayed slow after the fix.

**Cost.** A coordinator's start includes that load.

**Test.** `test_coordinator_loads_the_row_decoder_before_it_leads`.
