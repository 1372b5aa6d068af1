# `restore --segments` gave up a segment that an absent node held

**Found by** an independent tester (a model), from reading.

**Cause.** Only a restore without `--segments` listed the backup's absent storage nodes. A segment that the directory lacked then counted as lost.

**Fix.** Every restore lists them if the running nodes lack a segment.

**Test.** `test_restore_with_an_incomplete_segment_directory_lists_the_absent_nodes`.
