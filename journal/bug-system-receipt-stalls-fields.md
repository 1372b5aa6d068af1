# A receipt for system calls stalled the transaction fields

**Found by** an independent tester (a model). Celo's layer-1 blocks have a receipt under the block's own hash, with a sender but no price and no transaction.

**Cause.** A transaction that is absent from its block but has some value is a contradiction, so it stalled.

**Fix.** A log whose transaction hash is its block's hash is a system log, like one with a zero hash. Any other such contradiction still stalls, since a faulty endpoint looks the same.

The test found a second defect: the head's cache of receipts is keyed by block hash and by transaction hash, so this receipt was read as a whole block's and raised a `TypeError`.

**Test.** `test_a_system_log_with_a_receipt_under_its_block_hash_has_null_fields`.
