# A record with blocks of a stopped archive and of a pruned node was never saved

**Found by** the provider campaign, seed 837947757, in 1 of 3 runs: "no endpoint confirms the hash of block 40144", for good.

**Cause.** An endpoint was asked for a record's hashes only if it had a stored block above the whole record. The archive had none, and the pruned node lacked the lower blocks.

**Fix.** An endpoint confirms the blocks below its own anchor.

**Test.** `test_record_with_blocks_of_a_stopped_archive_and_of_a_pruned_node_is_saved`.
