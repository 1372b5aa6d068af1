# The dashboard hid what `chainfill status` showed

**Found by** an independent tester (a model), in a browser. The page was green while a view failed or transaction fields were far behind, and named one leader for all chains.
With six chains a stalled one was below the first screen, and 20 billion events ran into the next figure.

**Cause.** The page did not use `views`, the derived frontiers and `chain_leaders`, and its figures had columns of equal width.

**Fix.** A card shows them, the header names the stalled chains and all leaders, and a figure is as wide as its text. It costs no request.

**Open.** The ETA, the rate, the percentage and the end of a stall come from the leader. `tests/coordinator/test_progress_known_issues.py` has their expected failures.

**Tests.** `tests/api/test_dashboard_status.py`.
