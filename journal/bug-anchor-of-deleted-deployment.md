# A new deployment accepted the anchors of a deleted one

**Found by** a review of the fix for cursors of another log.

**Symptom.** After the data directory was deleted and the chain had reorganized, a request with the old `branch_epoch` and `anchor_block` got HTTP 200, so an export could mix two branches.

**Cause.** Every new store began at epoch 0. The old anchor was the same request as a valid new one, so no check could refuse it.

**Fix.** Every new log starts at the time, in units of 10 ms, and treats all lower epochs as lost. A higher one is refused after a linearizable read, which covers a clock that is behind.

Milliseconds, the unit of restores, were the first choice. But a restore also skips a random 1 to 2 million epochs, so two restores in a store's first half hour would have had epochs in random order.

**Cost.** `branch_epoch` no longer starts at 0, which the documents never promised. Tests that took it for a count now read `chainfill_rollbacks_total`. Existing logs keep their epochs.

**Test.** `test_anchor_of_a_deleted_data_directory_is_refused`.
