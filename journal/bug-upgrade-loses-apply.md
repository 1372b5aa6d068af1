# An `apply` during the upgrade from 0.1.0 was lost

**Found by** an independent tester (a model). The old leader was silent for 3 s, an upgraded node migrated the config, and the old leader
resumed. A later `apply` on an old node exited with 0, and its source was gone after the upgrade.

**Cause.** The migration moved the config to another key without fencing 0.1.0, which wrote the old key again.

**Fix.** The migration's transaction raises the format version and ends the old leadership with a record that 0.1.0 can't take over. A node
without the coordinator role waits for it, since the cluster would have no leader otherwise. Adopting the old key at a later start would have left the
new leader on the outdated config until then.

**Cost.** Such a silence ends the old release's leadership early, if an upgraded coordinator is waiting.

**Test.** `test_migration_of_the_config_fences_the_first_release`.
