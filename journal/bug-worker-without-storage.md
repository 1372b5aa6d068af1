# A worker that could not reach the storage nodes held the watermark

**Found** by an independent tester (a model). A worker started while its storage ports were cut off, and took a recheck task. All events were saved, but the watermark stayed low for the whole cut of 100 s.

**Cause.** The task waited for children, whose load was repeated for ever. A worker that reports a storage error for 15 s lost its fetching tasks, but not its verification tasks.
The report also lasted only 6 s after each failure, and a load that hangs fails every 17 s, so it never reached 15 s.

**Fix.** After a failure, a worker [checks the storage](bug-leader-without-storage.md) every few seconds, and reports the error until a check passes. Meanwhile it gets no task, and after 15 s it loses those of all kinds. The tester's chain was then live 47 s into the cut.

**Cost.** Without a write quorum of storage nodes, a worker that has failed once takes no verification task until the quorum is back.

**Tests.** `tests/worker/test_storage_monitor.py`, and `test_verification_task_leaves_a_worker_that_cannot_use_the_store` in `tests/coordinator/test_demand.py`.
