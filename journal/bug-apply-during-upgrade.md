# An `apply` during an upgrade lost the new release's keys for good

**Found by** an independent tester (a model). The `apply` of 0.2.0 ran while 0.1.0 still led. It exited with 0, and a source with a `filter` served 271 events instead of 67, also after the upgrade.

**Cause.** The old leader dropped the fields that it did not know, and proposed the rest under the same version. Later leaders compared only versions.

**Fix.** `apply`, `prune` and `repair` refuse a store of an earlier format. So does `prune` between the restore of a format 1 backup and the first start, where it took every chain for a removed one.
A leader that finds a stored definition with its config's version but other content gives it another version, and rolls its consumers back. The real config then backfills like any other.

**Rejected.** Correcting the definition while the log is read: later entries of 0.2.0 would then have another effect than they had. Keeping the version and comparing content: about 20 caches are keyed by it.
They are also why the correction replaces the store id in the same transaction, which restarts every process once.

**Cost.** The three commands are unavailable during a rolling upgrade. After a correction, a node's next edited file needs `apply`, as after a restore.

**Tests.** `test_commands_change_nothing_in_the_store_of_an_earlier_release` and `test_definition_that_has_lost_its_filter_is_replaced_and_its_cursors_are_rolled_back` in `tests/end_to_end/test_config_commands.py`,
and `tests/supervisor/test_joining.py::test_prune_refuses_a_restored_store_whose_config_is_not_migrated`.
