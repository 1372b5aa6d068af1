# `to_block=finalized` could end below a status of the same node

**Found by** a review of the documented limits. [An earlier fix](bug-reads-below-the-status.md) had covered the watermark and the config.

**Cause.** A process that could not read the metadata did not know the finalized block that another had reported. During a backfill that block is the watermark.

**Fix.** A slot has it too, and the tag is refused until the process has caught up. Numbered ranges stay readable.

**What it broke.** An earlier release's slot is shorter and has a valid checksum, so every upgraded API process crashed on its length. An upgrade of a real cluster showed that. Such a slot now counts as damaged.

**Tests.** `test_process_that_is_cut_off_refuses_a_finalized_block_below_the_status` and `test_file_of_an_earlier_release_refuses_no_read`.
