# Logs that the follower had rejected were saved by the workers

**Found by** two independent testers (models). A node's cache kept an abandoned block's logs. The head stalled with the right reason until the
block was finalized, and then the same logs were saved.

**Cause.** Every failure of the follower raised the base, and the workers compare only a response's highest block with its header.

**Fix.** Logs that are provably wrong or missing raise `RejectedLogsError`. The follower commits `RejectLogs`, and no leader raises the base above
an unindexed block that it covers. Listing the failures that may be handed over was the other option. It would stall for good at a block that only
the workers' longer timeout can fetch.

The first version also took a missing receipt for proof. A second tester showed that this stalls for good on a chain that lists transactions without
receipts. It is proof only if the header's bloom shows logs that no receipt has. Otherwise that one block goes to the workers, even among rejected ones
(`test_block_whose_transaction_has_no_receipt_goes_to_the_workers_even_after_a_rejected_one`).

**Cost.** One more mutation in the log. The stall lasts until an endpoint serves right logs, and the follower then indexes all blocks of the stall.

**Test.** `test_block_with_rejected_logs_is_not_handed_to_the_workers_by_any_leader`.
