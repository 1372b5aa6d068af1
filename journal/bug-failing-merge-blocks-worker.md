# A merge that could not read its input took the worker from all chains

**Found by** an independent tester (a model), by reading. It was not shown on a running cluster.

**Cause.** Any storage error of a task marked the worker as unable to save for 6 s, in which it gets no task. A merge is retried every 5 s, so one unreachable segment could keep it so.

**Fix.** A merge's failed read marks nothing. Failed uploads still do.

**Cost.** None.

**Test.** `test_failed_read_of_a_merge_leaves_the_worker_available`.
