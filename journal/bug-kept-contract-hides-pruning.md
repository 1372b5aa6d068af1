# A kept contract hid a pruned one on a node without old headers

**Found by** an independent tester (a model). The node has no header below block 6,000, and keeps the logs of only one of two declared contracts there.
With `start_block = 3000`, the chain went `live` with 2,008 of 3,508 events. f1caf36 stalls, which is right.

**Cause.** To end [a stall](bug-campaign-stalls.md), ff96eb9 took a log of any declared contract below `start_block` as proof that none is pruned.

**Fix.** That rule is removed. Rejected: requiring such a log of every declared contract. The audit knows only some of them, and no children.

**Cost.** A node that has all logs but no old headers stalls the chain again if it shows few logs near `start_block`. The expected failure is
`test_log_below_the_start_block_shows_that_a_node_without_old_headers_is_not_pruned[False]`.

**The same mistake in an older rule.** Frequent logs of any contract from `start_block` on counted for all. The audit now also compares the windows on both sides of the first header,
and refuses the node if a declared contract's logs begin abruptly there. That costs 2 calls, and up to 36 windows if responses are empty. A contract that was really deployed there stalls the chain.

**Remains.** Pruning that ends below the first header looks like a deployment, and no bloom is available to tell them apart. Children and rare contracts are not compared.

No call can find the first case. Take a node without headers below block 6,000 that has pruned a contract below 4,500, and a complete one on a chain where it was deployed at 4,500.
Neither has blooms, receipts or state for those blocks, and all their `eth_getLogs` responses are equal, unless a pruned log preceded a kept one in its block.
`test_deployment_away_from_the_first_header_is_no_pruning[4500]` is the second node. The only rule that refuses the first also stalls every chain
with a contract that was deployed between `start_block` and the first header. Skipped log indexes have not been tried as evidence without a bloom; some honest chains have them.

**Test.** `test_kept_contract_does_not_hide_a_pruned_one_below_the_first_header`. What remains is its expected failure.
