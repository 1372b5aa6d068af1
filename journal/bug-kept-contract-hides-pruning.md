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

**Test.** `test_kept_contract_does_not_hide_a_pruned_one_below_the_first_header`. What remains is its expected failure.
