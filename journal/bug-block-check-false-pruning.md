# A node that pruned after the backfill made a complete store unreadable

**Found by** an independent tester (a model). A pruned block below the source's first event had the contract's address and the event's topic in its bloom, from two logs.

**Cause.** The check took the node for pruned since before the backfill, because it still served the source's oldest event.

**Fix.** It must still serve the oldest log of any contract that it is known to have served. And a node that refuses the block as pruned cannot have served it as empty.

**Cost.** One call for each suspect block.

**Test.** `test_endpoint_that_prunes_after_the_backfill_causes_no_stall`.
