# An endpoint that falls back to an older database holds the watermark for minutes

**Found by** an independent tester (a model), on real processes.

**Symptom.** One of two honest endpoints restarted 11,000 blocks behind during a backfill, with a range cap and sparse logs. The watermark then took 47 to over 150 s to reach the head, and 64 to 77 s before
[rechecks ran beside the fetch](recheck-during-the-backfill.md). Without the fault it took 8 s. No answer was wrong.

**Cause.** Up to 15 queries share one check that the endpoint has their blocks, and a task sends 8 such requests at once. One request above the endpoint's head failed the task, and cancelled the lower ones.
So each task confirmed only its first query. That was progress, so the endpoint stayed awaited.

**Fix.** A batch without evidence is repeated as single queries. The task reads all blocks below the lowest query that still has none, and fails only then. The next tasks confirm nothing, so the wait ends after 20 s.
The tester's script now takes 32, 32 and 34 s.

Not counting the progress of a failed task would have been shorter. But it would pass over an honest endpoint for blocks that it has, and over one whose tasks often fail.

**Test.** The row `second_read/second_endpoint_falls_back_to_an_older_database`. It failed for two of three seeds, and the third took 60 s. All three now take about 40 s.
