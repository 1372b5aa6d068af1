# A key got more than its quota after the cache was deleted

**Found** in the list of known issues, which does not say who saw it first. It shows when the cache is deleted under a running node, and one of its API processes then restarts.

**Cause.** The processes map the quotas and the clients' loads from two files. The running ones kept the deleted files, and the new one created others, so each group granted the whole quota.

**Fix.** Once a second, a process checks that the path still names its file. If not, it maps that one, and copies its values into the unused slots, so that a key gets no new burst.
The same check ends the private table that a process has after a disk error at its start. It costs two `stat` calls a second, and the tables can differ for one second.
Together with the shared driver of coroutines (`time_steps`), it raised the scheduler's time for a request of four steps from 20 to 22 µs.

**Tests.** `test_processes_share_a_quota_after_the_cache_is_deleted`, `test_table_is_shared_once_its_file_can_be_created`.
