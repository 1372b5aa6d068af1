# Cursors and anchors were checked against another log

**Found by** two independent testers (models).

**Symptom.** A chain's log began again at epoch 0, after a change of `chain_id` or the restore of a backup without the chain.
Cursors kept abandoned events, or got 503 for good. Anchors also survived the prune of their chain.

**Cause.** Epochs were compared without regard to the log that issued them.

**Fix.** A new log has a random id, which cursors carry. Older logs and their cursors both have none, so those cursors continue.
An anchor is only two numbers, so a log also jumps to the time in milliseconds if another log may have answered for its name, and treats
the skipped epochs as lost. Deactivating a chain publishes a change. A cursor whose epoch is still ahead after a linearizable read gets a rollback.

The first object namespace was to be the id, but a replica that loads an old checkpoint does not know it.

At first, the first log of a new store still began at epoch 0. See [bug-anchor-of-deleted-deployment.md](bug-anchor-of-deleted-deployment.md).

**Test.** `tests/end_to_end/test_log_identity.py`, which includes cursors that the previous release issued.
