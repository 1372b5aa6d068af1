# Lowering `end_block` during an automatic repair discarded its finding

**Found by** an independent tester (a model), by reading. Once `end_block` was raised again, the watermark passed blocks that were known to lack logs.

**Cause.** A repair fetches only through `end_block`, and its whole range then counted as done.

**Fix.** The saved part above `end_block` stays in the log, and still bounds the watermark. It gets a request when a config reaches it. Its blocks may then be fetched a second time.
A second tester showed the same for a creation that a repair finds above `end_block`: the child was served without its creation event. Such a block is kept in the same way.

**Rejected options.** An open request would count as unfinished work and stall a complete chain. Discarding those rows would lose them if the provider no longer has them.

**Tests.** `test_creation_above_a_lowered_end_block_outlives_its_request` and `test_finding_above_a_lowered_end_block_is_repaired_once_that_is_raised`.
