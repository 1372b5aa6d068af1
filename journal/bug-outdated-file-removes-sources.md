# After a restore, an outdated file still removed sources

**Found by** an independent tester (a model), in three cases that [the previous fix](bug-restore-takes-outdated-file.md) missed. Each time `prune` offered the
removed source's events for deletion.

**Cause.** A file counted as an edit unless there was evidence against it, and that evidence was missing:

- Store format 2 has no `value_revisions`, so an outdated file looked as if the cluster had never had it.
- One new directory with a changed file made a node ephemeral, even if that file equalled the stored config.
- The restore was marked in the data directory, but not in one that had been started before.

**Fix.** The default is reversed. After a restore or on a new directory, a file only adds what the cluster never had (`is_extension`, `value_revisions` and the
commit log's definitions). `restore` marks every node in the store (`config_restored/NODE`). A node is ephemeral only if its file has changed the stored config
from a new directory, and it has never kept a directory across an edit. A first edit on a new directory removes something only if `value_revisions` is complete.
A start logs each skipped edit with its reason.

**Same mistake.** Two machine replacements, a replacement in an upgraded cluster, and an outdated file that adds a removed source again. A file whose
`chain_id` was skipped still contributed its URLs.

**Rejected.** Taking the commit log's definitions for the complete history. It has no removed chains, and only the last definitions that answered. Ignoring the whole file
after a restore would lose a rotated key and a source that was added after the backup.

**Cost.** These now take an `apply`: a removal at the first start after a restore; a removal or revert on a new directory of a node that has ever kept one across an
edit; and, in a store that began in format 1 or 2, a removal by an ephemeral node until another of its edits has taken effect.

**Left open.** A node that was never edited in place could not be told from an ephemeral one. [A later fix](bug-ephemeral-status-removes-sources.md) removed that status.

**Tests.** In `tests/supervisor/test_edit_order.py`, from `test_replacement_removes_nothing_that_the_previous_release_added` on.
