# A replacement with a rotated key let the next one remove sources

**Found by** an independent tester (a model). A machine was replaced with a rotated key, and later again with an outdated file. A source was removed, and `prune`
offered its events for deletion. The same tester found the opposite error: after the upgrade, a container's removal was skipped, and so were its later additions.

**Cause.** The store guessed whether a node was ephemeral, and trusted every file of such a node. A container and a machine that is replaced twice make the same
starts, so each of [three](bug-ephemeral-node-cannot-revert.md) [earlier](bug-replacement-of-unedited-node.md) [rules](bug-outdated-file-removes-sources.md) was wrong for one of them.

**Fix.** The status and `config_persistent/` are gone. On a new directory and after a restore, a file only adds what the cluster never had.

**Same mistake.** The first edit on a new directory could remove a source if the history was complete. `restore` marked no node of a 0.1.0 backup, so an edited
file in a kept directory removed that backup's sources.

**Rejected.**

- Clearing the status at a start on a kept directory, or counting consecutive new directories. Two replacements in a row still look like a container.
- Merging the added sources of a file whose removal is skipped. The result is a definition that no file has and that nothing has validated.
- Counting a rename, or a list that becomes `"*"`, as an addition. A rename drops a name from the API and the sink. `"*"` fetches the source again, and does not
  match a log with another number of topics.

**Cost.** A cluster of containers needs `apply` to remove, rename or revert anything, and a chain takes no addition from a file that also lacks a stored source.
That breaks "a restart with a changed file has the same effect" for them, so the tester's second case still fails. Each such start logs the skipped chain.

**Tests.** `test_replacement_with_a_rotated_key_does_not_let_the_next_one_remove`, `test_outdated_file_that_was_never_published_does_not_count_on_a_replacement`,
`test_new_directories_add_sources_before_and_after_an_applied_removal` and `test_start_after_the_restore_of_a_first_release_backup_removes_nothing`.
Expected failures: `test_node_with_an_ephemeral_directory_makes_and_reverts_edits`, which passed before, and `test_new_directory_adds_a_source_beside_a_skipped_removal`.
Two tests had relied on the old rule: `test_only_the_first_start_after_a_restore_removes_nothing` now makes its last edit on a kept directory, and
`test_config_of_the_first_release_is_migrated` loads its store without a restore.
