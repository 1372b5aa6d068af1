# After a restore, the outdated file of a new machine replaced the backup's config

**Found by** an independent tester (a model). A source was removed, and `prune` offered its events for deletion.

**Cause.** `is_new` meant both "may initialize the store" and "the file may be outdated". `--stores-only` must not allow the first, so it left no marker,
and the old file counted as an edit. `restore` into a new directory of `run` wrote none either.

**Fix.** Both write the marker, with a content that forbids the initialization.

**Cost.** On such a machine, going back to an earlier config takes an `apply`.

**Test.** `test_outdated_file_on_a_new_directory_does_not_replace_the_restored_config`.
