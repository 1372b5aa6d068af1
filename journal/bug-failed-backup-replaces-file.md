# A failed backup overwrote the last good one

**Found by** an independent tester (a model). A `prune` deleted segments during a slow backup, which exited with 1 after it had
replaced the file.

**Cause.** The file was written before the copy errors were checked.

**Fix.** The backup takes up to three snapshots until one has all its segments. If none has, it goes to `FILE.incomplete`, so the
metadata of a damaged store can still be saved.

**Test.** `test_incomplete_backup_leaves_the_previous_file`.
