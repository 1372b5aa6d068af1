# Finalized blocks stayed readable although they might have been abandoned

**Found by** a review of [the undecidable branches](undecidable-branches.md). Each pair there shows that the right branch is unknown. None shows that one must be served, and a refusal is never wrong.

| Case | Now | Cost for an honest provider |
|---|---|---|
| Every endpoint falls to a backfilled block that has no stored hash (case 5) | The blocks above the last stored hash through that head are refused, after 1.5 s and 128 responses | A sole node that syncs again causes that refusal for its last 1,024 blocks below finality |
| A new leader sees an idle fork that ends below finality (case 3) | It disputes the blocks above the fork, like any other | 30 s in each term beside a node that has stopped on such a fork, or until the chain grows |
| An overruled fork gets one block (case 4) | It disputes them once the stored branch has had no block for 3 s | On a slow chain, a refusal after each block of a forked URL |
| No parent hash confirms a search behind a gateway | The dispute starts at the lowest block that a reorg may reach | Up to 1,024 more blocks are refused |
| A store of an earlier release finalized by a depth of 256 | It finalizes no further block, like a new store | Its operator has to set `finality_depth` |

The first three costs end once the fork or the head is over 1,024 blocks below finality, where only `accept-reorg` follows a reorg. The earlier decisions had assumed that they last.

**What failed.** Without that bound, a node that syncs from genesis would refuse the whole history for days. A first version of the first rule also refused blocks when a URL moved to a shorter network,
since it did not wait for the comparison of the head. The second rule at first applied within one URL too. An idle chain behind a gateway with a backend on an old fork was then refused for good, which failed an earlier tester's case.
There the fork still needs a later timestamp, as [for other reads behind a gateway](wrong-reads-at-the-head.md).

An older test expected those blocks to stay readable while a node syncs again. It still passed in most runs, by reading before the refusal began, and failed 6 of 16 side by side.
It now expects the refusal, and that only the reorg is rolled back.

**Tests.** `test_blocks_are_refused_while_all_endpoints_are_below_them_without_a_stored_hash`, `test_new_leader_disputes_blocks_beside_an_idle_branch_that_ends_below_finality`,
`test_overruled_fork_that_wins_disputes_blocks_from_its_first_one`, `test_search_behind_a_gateway_limits_no_dispute_while_no_parent_hash_confirms_it`, `test_older_store_finalizes_no_further_block_by_the_default_depth`.
