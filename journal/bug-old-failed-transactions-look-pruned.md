# Failed transactions that only old blocks have count as pruning

**Found by** an independent tester (a model). **Open.** 2% of the first 30,000 of 100,000 blocks have a failed transaction of an undeclared contract, with bloom bits
and no receipt. The node has all logs, but the chain stalls with "its log history starts at about block 24573". f1caf36 is exact.

**Cause.** [The bloom sample](bug-pruning-without-index-gaps.md) gets the same responses from a node that has pruned that contract's old receipts.

**Rejected.** Counting only blooms that match a source would accept a node that has pruned that contract together with a rare declared one, which no sample hits.
`test_blooms_of_an_undeclared_contract_reveal_pruning_that_includes_a_rare_event` is that case. Removing the sample would lose events too.
A safe fix has to read every old header, and again for each new source.

**Test.** `test_failed_transactions_with_blooms_only_in_old_blocks_are_no_pruning`, an expected failure.
