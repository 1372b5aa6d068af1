# A repair changed timestamps without a rollback

**Found by** an independent tester (a model).

**Symptom.** One endpoint gave wrong `blockTimestamp` values. After a repair from an endpoint whose logs have none, the API served the headers'
timestamps, and consumers kept the wrong ones.

**Cause.** The comparison of records took a missing timestamp for an equal one, although the timeline then stands in for it.

**Fix.** The comparison lists the timestamps that only one record has. The leader compares them with the timeline, or with the headers, and publishes
the blocks that differ. A cursor's comparison across an `apply` fills in the timeline's timestamps too. Counting every such row as changed was rejected: on a
provider without timestamps in its logs, each repair of followed blocks would cause a rollback.

**Cost.** Header calls for each attempt on such a record. For their former limit, see `bug-repair-rolls-back-unchanged-rows.md`.

**Test.** `test_rows_that_are_fetched_again_without_their_timestamps` in `tests/end_to_end/test_refetched_rows.py`
