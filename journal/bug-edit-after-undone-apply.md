# An edit was ignored if its config had been applied and undone since the node's start

**Found by** a review of [an earlier fix](bug-edit-after-unchanged-restart.md).

**Cause.** A node read its file only at a start, so nothing ordered the edit and the `apply` that replaced its config.

**Fix.** The supervisor hashes its file after each change of the stored config. If it is the file of its start, or the one that was just applied, the
supervisor stores the revision. An edit counts if its config was last in use before that revision.

**Wrong guesses.** Advancing the revision alone would have made a file that is copied right after its `apply` revert the next `apply`. So a value's
revision is now that of its replacement. A running process cannot see an edited environment file either, so the stored revision counts only if the
file's bytes have changed. The modification time would need no process, but a mounted or redeployed file gets a new one without an edit.

**Still open.** If the node is down during both, "edit, apply B, apply A" and "apply B, apply A, edit" leave the same store and file, and require opposite
results. The stored config stays, and the node logs the difference.

**Cost.** One connection and one watch of the metadata store for each supervisor, and the key `config_observed/NODE`.

**Tests.** `tests/supervisor/test_edit_order.py`. Expected failure: `test_edit_counts_after_its_config_was_applied_and_undone_during_a_downtime`.
