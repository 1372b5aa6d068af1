# A pending config's backfill held the active config's watermark down after a repair

**Found by** an independent tester (a model), who broke the [fix for mixed creations](bug-repair-mixes-old-and-new-creations.md). The watermark stayed at 999 with the head at 2,593.

**Cause.** The hold counted every block that the repair waited for, also those that a pending config's new source had not saved yet.

**Fix.** For such a source, only blocks that have a record count. No cost.

**Test.** `test_blocks_that_a_pending_config_has_not_saved_do_not_hold_the_watermark`.
