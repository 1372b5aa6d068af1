# The recount of head blocks was skipped, so late logs stayed missing

**Found by** a review of the design and two independent testers (models).

**Symptom.** Blocks whose logs were served late stayed incomplete and were finalized: after a failover or an `apply`, while a config was pending,
when the recount's call failed, and at `end_block`.

**Cause.** The pending blocks were in memory, for one filter only, and were forgotten before their comparison. A failed call counted as agreement,
only the blocks that fit into one response were compared, and only a later block started the comparison.

**Fix.** Blocks are [compared with their receipts](bug-partial-head-block.md) before the commit, which leaves nothing pending. On an endpoint without
receipts, or a chain with system logs, `HeadAudit` keeps the blocks of each filter until a recount at least 10 s later agrees. A recount also starts
after 15 s without a block. The pending range is saved with the commit of its blocks. A range whose recount fails or disagrees, or that a new leader
finds pending, is fetched again as a suspect range, which does not lower the watermark.

**Cost.** Two optional fields in the saved endpoint state. Without receipts, each head commit also writes that state, and each failover fetches
the last blocks again.

**Tests.** `test_unverified_block_is_recounted_or_fetched_again`, `test_block_without_receipts_is_repaired_although_a_crash_precedes_its_recount`.
