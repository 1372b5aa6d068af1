# The leader paused to load the row decoder

**Found by** an independent tester (a model), before a release had the cause.

**Symptom.** The first query for logs without timestamps often got a short page. The leader sent no call for 0.7 to 1.0 s.

**Cause.** It now reads stored rows to compare them with their headers, but its warm-up lacked that kernel, so the event loop loaded it.

**Fix.** The coordinator's warm-up includes decoding.

**Cost.** A coordinator's start includes that load.

**Test.** `test_coordinator_loads_the_row_decoder_before_it_leads`.
