# Failed transactions before a source's first event stall an honest chain

**Found by** an independent tester (a model). **Open.** On some chains a failed transaction leaves its bloom bits and has no receipt. Three such blocks below a source's first
event, or one below the chain's first log, make the block check report pruning.

**No call tells the two apart.** Take that chain, and another on which those transactions succeeded, behind a node that has silently pruned this contract's old receipts.
The headers have the same transactions and blooms, the receipts are `null` on both, and `eth_getLogs` is empty on both. Going on would lose events on the second, so both stall.
Requiring a share of such blocks, as the audit does, passes the second too if its contract is quiet.

**Test.** `test_three_failed_transactions_below_the_first_event_cause_no_stall`, an expected failure.
