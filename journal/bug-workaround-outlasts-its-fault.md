# A narrow range limit outlasted its fault by 10 minutes

**Found by** following the lead of an independent tester (a model).

**Symptom.** For 20 s, ranges of over 4 blocks omit logs. The backfill kept `max_range=4`, and was at block 52,047 of 400,000 after 96 virtual seconds and 60,000 calls.

**Cause.** Only reads of single blocks were tested again every 15 s, and any other workaround after 10 minutes.

**Fix.** A workaround that narrows ranges or changes the filter is tested again after 15 s and 1,000 calls of its endpoint, so the tests stay a small share of what it costs. The row ends after 51 s and 19,000 calls.

**What remains.** An intermittent fault keeps the 10 minutes. It may pass a test by chance, and each new finding has all blocks fetched again.

**Test.** The row `recovery/ranges_of_over_4_blocks_omit_logs_for_20_seconds`.
