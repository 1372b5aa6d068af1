# Pruned contracts go unnoticed where logs are numbered within each transaction (open)

**Found by** the provider fault campaign, seed 1056562125. The only endpoint lacks the logs of some contracts through block 18,275, in its receipts too.
The chain went `live` with about 9,000 of 10,000 events in 4 of 10 runs, and stalled rightly in the others. dc06a7a lost events in 5 of 10.

**Cause, by reading.** The audit chooses the blocks whose blooms it compares by their skipped log indexes. This chain has none, so the few blocks are chosen
almost at random, and most of them have only logs of other contracts.

**No fix has been tried.** Where indexes are not consecutive, the audit could compare the blooms of a few hundred blocks of its oldest window with their logs.
That costs as many headers, and must not count blooms with extra bits as pruning.

**Test.** The expected failure `test_pruned_contract_stalls_a_chain_that_numbers_logs_by_transaction`.
