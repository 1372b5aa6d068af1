# An export replaced another one's file without `--overwrite`

Found by an independent tester (a model). Of two overlapping exports to one name, the slower replaced the other's file and exited 0.

**Cause.** The name was checked only at the start.

**Fix.** The name is created exclusively just before the rename. A hard link would do both in one step, but FAT and some network
file systems have none. A SIGKILL between the two calls leaves an empty file.

**Test.** `test_file_that_appears_during_an_export_is_kept`.
