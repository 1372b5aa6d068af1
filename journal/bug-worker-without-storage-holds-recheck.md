# One worker without storage held the watermark

**Found by** an independent tester (a model). A worker node started while its packets to the storage nodes were dropped. All events were saved, but the watermark stood for the whole cut of 100 s, in 2 of 3 runs, with no `stall_reason`.

**Cause.** Its recheck task waited for children that it could not load. The leader takes tasks from a worker that has reported an error for 15 s, but only those of the backfill.

**Fix.** It takes the verification tasks too. That alone failed in 1 of 2 runs: an error was reported for 6 s, and each attempt took 17 s to fail. A failure to load children now lasts until an attempt succeeds.
The slowest of the later runs reached the head after 47 s, during the cut.

**Tests.** `test_worker_without_storage_loses_its_verification_task`, and `tests/worker/test_chain_view.py`.
