# A block with exactly 50 logs stalled an endpoint without receipts (partly open)

**Found by** an independent tester (a model), with an honest provider. The chain stayed `backfilling` without a `stall_reason`, at about 300 calls a second.

**Cause.** A round count may be a hidden cap. Without receipts, only a larger response with the same logs of that block refutes that, and `_is_below_cap`
tried just one range, which ended at the block. Each failure restarted the proof, whose first response reset the stall's clock and the backoff.

**Fix.** It also tries the blocks above, and ranges of three blocks, since the widest may be refused. The failure counts in a tracker that no response resets.

**Cost.** Up to three more calls for such a block.

**Still open.** If no range with the block can hold another matching log, every response has 50 logs, exactly as under a cap of 50 that cuts a larger block.
The chain then stalls, with a reason. Rejected: trusting a larger response for other blocks, since a cap may apply to only some backends.

**Tests.** `test_block_with_a_round_count_and_no_earlier_log_needs_no_receipts`, whose last case is an expected failure, and `test_block_that_cannot_be_proven_whole_has_a_stall_reason`.
