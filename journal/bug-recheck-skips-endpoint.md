# The level passes blocks that a healthy endpoint has not read

**Found by** a review of the known issues (the slow endpoint), by reading (the outages), and by an independent tester (a model) (the added endpoint).

**Symptom.** `"rechecked"` served blocks that only a faulty endpoint had read, if the honest one was slow, had a short outage after an earlier one, returned a little later from an outage of both,
or was added by the `apply` that raised the level.

**Cause.** A slow pass was not awaited by design. `Pass._deferral_count` never fell, so after one outage every deferred block counted as lacked. Silence was counted while no endpoint could work, and the backoff grew to 60 s.
The level does not name the endpoints that gave it.

**Fix and cost.** See [which endpoints are awaited](recheck-evidence.md). An endpoint that is added without a change of the level is still not awaited for the saved history.

**Tests.** `tests/coordinator/test_verification_planner.py`: `test_level_waits_for_*` and `test_config_that_requires_the_recheck_waits_for_an_endpoint_that_it_adds`.
The case of a slow endpoint in `test_weak_dead_or_pruned_endpoint_does_not_stall_the_recheck` required the bug, and now requires the opposite.
