# The logs behind a shard boundary are saved as missing

**Found by** the provider campaign (seed 400657281, 1 of 700 runs). A design review named the cause, and an independent tester (a model) made it repeatable.

**Symptom.** The only endpoint has a range cap of 500, and ends every range at block 56,814. One call reaches a backend that lags, and answers `[]`. 50 of 5,000 events were missing below the watermark, with no error.
Under `"rechecked"`, 12 still were.

**Cause.** The gap behind the boundary was wider than the cap, its confirmations shared their start, and the one probe from inside it was satisfied by that `[]`.
The recheck's query across the boundary equalled the stored rows. It also ignored a boundary that admission had already found.

**Fix.** In the first read, [anchor queries](anchored-gaps.md). In the recheck:

- Blocks within one query's width below a stored log are requested together with it, and no query crosses a known boundary.
- That alone found nothing. The cut response lacked the stored log, but the cursor then repeated it in halves, and the lower half was cut unnoticed. So a small response that keeps lacking
  a log which the endpoint returns alone goes to admission's examination, which finds the boundary and has all that the endpoint served fetched again.
- That still left 1 to 5 blocks in 3 of 6 scenarios: the anchored query started just above the boundary and showed most of the lost logs, but not those below its start.
  A log that the recheck finds is now an anchor too.

The second and third step matter for stores that 0.2.0 has filled. A wrong guess was that the cursor's own halving would do.

**Cost.** 5.7% more calls for a sparse filter under a range cap, and none for a dense one. The recheck of such a filter has shorter ranges; see [its evidence](recheck-evidence.md).

**Tests.** `tests/ingest/test_gap_anchors.py`, `tests/ingest/test_recheck_cursor.py`, and the rows `second_read/first_read_has_lost_the_logs_behind_a_shard_boundary_*`.
The tester's case sends the first query that starts behind the boundary to the lagging backend. That is now the anchor query, whose `[]` is refuted.
