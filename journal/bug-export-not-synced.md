# A power loss left a finished export full of zeros

**Found by** an independent tester (a model), 7 s after `chainfill export` had exited with 0.

**Cause.** The file got its name without `fsync`.

**Fix.** The file is synced before it gets its name, and its directory afterwards. Of the other commands, `backup` did both already. `init` synced the content,
but neither the file's mode nor a directory that it had created, and now does.

**Cost.** The command waits for the disk.

**Test.** `test_file_is_on_the_disk_before_it_gets_its_name`.
