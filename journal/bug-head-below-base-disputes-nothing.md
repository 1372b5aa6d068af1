# A reorg to a head below the backfill's base disputed nothing

**Found by** an independent tester (a model). Soon after a backfill (base 280, tip 302), 30 blocks are replaced by 5. The second of two honest URLs is 7.5 or 19.5 s late.
`latest` was served with the abandoned blocks up to 23 s after the reorg, on 16 of 16 chains with blocks of 6 or 12 s. With the new head above the base, 12 of 12 were right.

**Cause.** Below the base, only the last block of a record has a stored hash. `HeadFollower._check_branch` returned before it recorded a conflict, so the head passed for that of a lagging node.

**Fix.** Such a head disputes the blocks above its fork (`head/low_heads.py`) if its timestamp is later than that of a higher stored block, if an endpoint with the stored blocks has another hash at its height,
or if its parent was such a head. In the tester's cases, 8 of 8 chains were wrong before and 0 of 8 after.

**The same effect elsewhere.** A head below finality disputes blocks after 1.5 s. If the late endpoint showed a block within that time, the head counted as outgrown and never did.
A fork that began below finality is now outgrown only by a block 30 s later.

**A regression of the first version**, found by another tester (a model). The comparison had no time limit, and all polls wait for it. Beside a node that synced again, a healthy endpoint with slow or failing
old headers got `latest` refused for 20 to 41 s. A comparison now asks one endpoint, and waits 0.5 s beyond its latency (`test_slow_old_headers_do_not_stop_the_head_beside_an_endpoint_that_syncs_again`).

The first version also knew only the timestamps of the heads that its term had polled, so such a reorg during a restart left abandoned events readable for 62 s. The rows above the base now count too.

It rolled back on that evidence too. On a chain whose time had decreased by an hour, a node that synced again then got finalized blocks discarded, on 3 of 3 chains.
A rollback now waits for a head with a stored hash. Such a node still gets those blocks refused (`test_syncing_endpoint_disputes_nothing_if_timestamps_have_decreased`).

**Rejected.** Disputing each head that falls below the base would refuse finalized blocks while a node syncs again; [a later fix](bug-finalized-blocks-served-in-doubt.md) accepts that cost. Storing the 512 hashes below the base costs as many calls in each backfill, and only moves the limit.

**Cost.** Two headers from another endpoint for each comparison, at intervals that grow to 60 s while an endpoint stays below the stored hashes.

## Without another endpoint or a later timestamp

If every endpoint moved at once and timestamps followed from the block numbers, none of that evidence existed. The replaced finalized blocks stayed readable until the head reached a stored hash.

**Fix.** If no other endpoint answers, the head's own is asked for the highest block at or below it whose hash the store knows, from a row, a record or a checkpoint (`head/row_hashes.py`).
A row counts only on a chain whose logs have the hash of their header. A new leader used to need a later timestamp as well, since it had not seen the endpoint leave the stored branch. It now needs none if all endpoints have left it.

**What remains** is [case 5 of the undecidable branches](undecidable-branches.md).

**Tests.** `test_heads_below_finality.py`, `test_head_among_the_backfilled_blocks_disputes_them_only_if_it_is_on_another_branch`,
`test_reorg_to_a_backfilled_block_is_rolled_back_and_a_node_that_syncs_again_is_not`.
