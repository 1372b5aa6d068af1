# One lost segment blocked `drain --wait` of every node

**Found by** an independent tester (a model), after a restore without `--segments` of a store with a removed chain, which nothing repairs.

**Cause.** A disk can hold a copy that no placement names, so every segment without a majority of recorded copies counted against every node.

**Fix.** The command asks the node for its inventory, and does not count such a segment if the node lacks it. It still counts if the node does not answer,
if its placement names the node, or if it may be in Garage. The timeout's message names the chains and `prune`.

**Cost.** An inventory every 0.5 s, only while nothing but such segments is left for a chain.

**Test.** `test_segment_without_recorded_copies_blocks_only_a_node_that_may_hold_it`.
