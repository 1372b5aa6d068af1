# A leader that could not store took that for rejected logs

**Found** by an independent tester (a model), who cut a leader off from the storage nodes. Its chain stalled, although the workers could have saved the finalized blocks.

**Cause.** The head raised one kind of error for a failed write and for logs that it could not verify. Blocks with rejected logs never go to the workers. The endpoint was also marked as failing, and each attempt read the logs again.

**Fix.** A failure of the object store keeps the verified reads for the next attempt, and drops them once a handover is due.

**Test.** `test_workers_save_finalized_blocks_that_the_leader_cannot_store` in `tests/coordinator/test_follower_recovery.py`.
