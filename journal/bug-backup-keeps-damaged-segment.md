# Backup and restore took any file of the right name for a segment

**Found by** an independent tester (a model). A cut file in the backup directory passed every later backup, and one in `objects/`
survived `restore --segments`.

**Cause.** Only the lists of keys were compared.

**Fix.** Each listed segment of the target is verified, and copied again if that fails. Comparing sizes would miss a flipped bit.

**Cost.** Each backup reads all of its segments in the backup directory.

**Test.** `test_backup_and_restore_replace_a_damaged_segment_in_their_target`.
