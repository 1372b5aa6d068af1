# A reorg to a head below the backfill's base disputes nothing (open)

**Found by** an independent tester (a model). Soon after a backfill (base 280, tip 302), 30 blocks are replaced by 5. The second of two honest URLs is 7.5 or 19.5 s late.
`latest` was served with the abandoned blocks up to 23 s after the reorg, on 16 of 16 chains with blocks of 6 or 12 s. With the new head above the base, 12 of 12 were right.

**Cause.** Below the base, only the last block of a record has a stored hash. `HeadFollower._check_branch` returns before it records a conflict, so the head passes for that of a lagging node.

**Not attempted.** A node that syncs again from an old block shows a similar head. The block hashes of the stored rows, or another endpoint's header at that height, could tell the two apart.

**Test.** `test_tip_is_not_confirmed_once_an_endpoint_leaves_it_for_a_head_below_the_base`, an expected failure.
