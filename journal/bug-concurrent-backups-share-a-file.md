# Two backups to one file shared their temporary file

**Found by** an independent tester (a model), from reading.

**Cause.** Both wrote `FILE.tmp`, so one could rename it while the other had truncated it.

**Fix.** Each backup has its own temporary name, and removes the file if it fails.

**Test.** `test_concurrent_backups_do_not_share_a_temporary_file`.
