# One absent header near the end of a catch-up stalled the chain for good

**Found by** an independent tester (a model).

**Symptom.** The node answered `null` for one finalized header above the task's last log. The status said that its log index lacked that block, with no timeout, although it served later logs.

**Cause.** The [check of the log index](bug-trailing-logs-of-quiet-chain.md) took any block without a header for unindexed, before it looked for a later log.

**Fix.** A later log clears such a block, as it does one with an unexplained bloom. After the task's queries, the block's logs are requested again and compared.
The search also ignored an absent header at the low end of each window, as if the node's headers began above it. That now holds only for audited blocks.

**Cost.** One query for each such block. Without a later log of any contract, the task still waits.

**Tests.** `test_absent_header_is_awaited_only_until_a_later_log`, `test_log_that_a_block_without_a_header_has_gained_is_missing`.
