# `accept-reorg` discarded unchanged blocks, or was impossible

**Found by** an independent tester (a model).

**A fork at block 17,500 rolled the chain back to block 968.** The provider no longer had the blocks between, so they were lost. Below the run of recent hashes, the ancestor was the nearest block at which a record ends.
A deep rollback now bisects the stored events, which all have their block's hash, and keeps everything through the last one that the new branch has. That takes about 25 reads of a row group and of an anchored header,
at most every 10 s while it waits for the command. Records that are not verified are left out, since they may mix branches.

A first version failed the step if a stopped backend answered one of those reads, and so never rolled back. Such a block now counts as replaced.
On a chain whose logs lack their header's hash, the ancestor is as coarse as before.

**A pending `repair` hid the hash that the command needs.** The status has one `stall_reason`, the repair's came first, and the repair waited for the rollback. The request for `accept-reorg` now precedes every other reason.

**Tests.** `tests/end_to_end/test_accepted_reorgs.py`, `test_deep_rollback_keeps_every_event_below_the_fork`.
