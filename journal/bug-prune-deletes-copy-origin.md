# `prune` deleted events that the pending config had yet to copy

**Found by** an independent tester (a model). An `apply` brought a removed event back with a higher `start_block`, and `prune --yes` ran before its copy had ended. About 2,500 matching events were lost on a pruned provider.

**Cause.** Only the parts of a config counted as used, and not the stored sources from which a new part is copied.

**Fix.** The command and the leader keep a removed source while it has blocks that a source in use lacks, and could be among that source's origins. The command says so.
Keeping every source that shares a log with an unfinished one was rejected: on full disks, that backfill may need the space.

My first version also waited for the blocks above `end_block`, which are never copied, as another tester (a model) showed.

**Cost.** A second `prune` after the copy.

**Test.** `test_prune_keeps_a_removed_source_until_the_pending_config_has_copied_it` in `tests/coordinator/test_copies_beside_repairs.py`.
