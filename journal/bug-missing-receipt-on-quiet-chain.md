# A transaction without a receipt stalls a quiet chain without blooms

**Found by** an independent tester (a model). **Open.** Blooms are zero, every 5th header lists a transaction that never gets a receipt, and no block above 400 has a log
or another transaction. The backfill stalls with "its log index lacks block 450". f1caf36 is exact.

**Cause.** `index_lag.py` awaits such a block until a later one has a log or a receipt. A node whose logs and receipts are stuck at block 400 gives the same responses.

**Rejected.** A timeout, or accepting the block because older ones lack receipts too, would lose that node's events. No fix has been tried.

**Test.** `test_transaction_without_a_receipt_does_not_stall_a_chain_without_blooms` is an expected failure without a later log, and passes with one.
