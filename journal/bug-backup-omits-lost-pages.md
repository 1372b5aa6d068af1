# A backup silently left out a lost page that an earlier backup had

**Found by** an independent tester (a model). A page of call results was lost on a provider with little state. The next `backup --segments` exited with 0 and replaced the file. Its `restore` left
3,000 rows unreadable, although the page was intact in the backup's directory.

**Cause.** After 90 s the catalog no longer lists a lost page, so that replication and backups do not fail on it for good. Backup and restore read only that list.

**Fix.** Both also take the pages of the retired timelines. A page that the directory has is restored, and its rows are copied back. One that is nowhere is listed, with [exit code 3](bug-records-above-end-block.md).

**Cost.** Such a backup, and its restore, no longer exit with 0 until an archive endpoint has replaced the page.

**Test.** `test_backup_names_a_lost_page` in `tests/coordinator/test_derived_retention.py`.
