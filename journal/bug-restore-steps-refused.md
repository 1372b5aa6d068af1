# Two documented restores were refused

**Found by** an independent tester (a model). Renamed peers failed at the `--stores-only` start, and a backup without a segment failed
at `restore --segments`.

**Cause.** `identity.json` outlives `metadata/`. The segment directory was created only by its first file.

**Fix.** The names may change at a `--stores-only` start without an etcd log. `backup` creates the directory, and `restore` needs it
only if the backup names a segment.

**Test.** `test_peers_can_be_renamed_only_for_a_restore` and
`test_missing_segment_directory_is_refused_only_if_the_backup_has_segments`.
