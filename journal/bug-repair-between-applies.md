# Consumers missed a repair between or after config changes

**Found by** two independent testers (models).

**Symptom.** A cursor, a stream or the sink lacked an event that `repair` had added between two applies. An open stream missed
repairs after its config had been applied again.

**Cause.** A repair names the parts that it changed. A consumer knew only those of its own and of the active definition, and a stream
cached its parts by config version.

**Fix.** Parts that are not direct copies of each other count as [fetched again](bug-apply-fetches-other-rows.md), so the repair shows in the
comparison. Filters are cached by version and parts. A consumer whose earlier parts are no longer known counts the repairs of all sources.

**Cost.** A sink that was stopped during two applies to one source reloads that source's tables.

**Tests.** `test_repair_between_two_applies` and `test_stream_learns_of_repairs_after_its_config_is_divided_differently` in
`tests/end_to_end/test_refetched_rows.py`
