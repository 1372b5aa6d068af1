# A repair that changed nothing rolled consumers back

**Found by** an independent tester (a model), with an endpoint whose logs lack `blockTimestamp`.

**Cause.** Only 1,024 saved timestamps of a record were compared with their headers, and the rest counted as changed.

**Fix.** All are compared, in batches. Only those after a batch with a real difference count as changed without a comparison.

**Cost.** One header call for each block with events that the timeline lacks, in each attempt. Such a repair takes that much longer.

**Test.** `test_every_timestamp_of_a_large_record_is_compared`.
