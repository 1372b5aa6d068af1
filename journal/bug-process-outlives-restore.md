# A process that outlived a restore mixed two logs

**Found by** an independent tester (a model), who paused an API node, and later a standby, during a restore.

**Symptom.** The API node served abandoned events as finalized. The standby took over and wrote its mixed state as a checkpoint.

**Cause.** A replica identified a log only by sequence numbers, so it applied the later entries of the restored log to its old state.

**Fix.** A store has a random id, which a restore replaces before it writes any log. A replica reads the id after each read of
the log and before it applies anything. Each API, coordinator, worker and index process also watches the id, and exits when it
changes. A leader refuses a worker with another id.

Reloading only the replica was the first plan. But child sets, shared stream reads and a worker's loaded children are all keyed by
epochs of the old log, and an exit discards every such cache, as the documented restore does. Reading the id only after a gap in
time was rejected too: the monotonic clock stands still in a suspended machine.

**Cost.** One more small read for each read of a log, and one more watch for each process.

**Test.** `tests/metastore/test_store_id.py`
