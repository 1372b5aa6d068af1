# `repair` exited with 0 and kept wrong transaction fields and call results

**Found by** an independent tester (a model), and by a design review. The provider was down for 12 s, or the range began below its oldest state. All wrong values stayed, including those that it served.

**Cause.** Six failures of any kind ended the refetch of the whole range, and only the leader's log said so.

**Fix.** The derived rows are fetched after the events, so they outlast the same outage. A block that fails for 10 s is skipped, and a bisection finds the later blocks that are served.
The leader saves what it has kept, and the command prints those blocks and exits with 1. Rows above a fallen watermark are no longer discarded: the repair waits for them.

**What failed.** My first bisection tried each block twice, after six attempts of the first. A failing call has retries of its own, so a tester's script with 100 pruned blocks took 109 s. With one attempt it takes 61 s.

**Tests.** `test_repair_replaces_all_rows_that_the_provider_serves_and_names_the_others` and `test_repair_replaces_the_rows_above_a_fallen_watermark_once_it_has_risen` in `tests/coordinator/test_derived_retention.py`, and `tests/end_to_end/test_derived_repair.py`.
