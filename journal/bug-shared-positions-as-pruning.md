# Frequent logs with a shared position were taken for pruning

**Found by** an independent tester (a model).

**Symptom.** In every third block, two logs had one `logIndex`, in `eth_getLogs` and in the receipts. After a catch-up the watermark became null, and the chain stalled.

**Cause.** The audit discarded a response with two different logs at one position as contradictory, but still counted the block as read. Its bloom then showed logs that no route had.

**Fix.** The audit gives such logs of the receipts separate positions, as the reads of whole blocks do.

**Test.** `test_frequent_shared_positions_are_not_taken_for_pruning`.
