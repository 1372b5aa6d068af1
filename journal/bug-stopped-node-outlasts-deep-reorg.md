# A stopped node kept the old branch readable after a reorg below finality

**Found by** an independent tester (a model). A stopped second endpoint kept replaced blocks readable for 30 s, and a stopped backend for all 51 s observed.

**Cause.** Blocks were disputed only after 1.5 s of conflicting polls in a row, and only if no other endpoint had them. Before that, the conflict counted as another network's.

**Fix.** The first poll that forks below finality with the right chain id commits `DisputeBlocks` (`head/deep_conflicts.py`). The rollback ends that, and so does a new block of the stored branch
30 s later, since the others may lag. That wait [at first needed a witness](bug-deep-reorg-predates-leader.md). A head that is abandoned, outgrown or not above the finalized block disputes nothing at once, since
each stopped backend gets there. Nor does a history that needs `accept-reorg`, unless finality is only the [default depth](bug-finality-by-default-depth.md).
In the tester's cases, the second read after the reorg, at one a second, is now refused.

**Cost.** A URL that serves a recent fork under the same chain id makes the blocks above the fork unreadable for that time, and again in each later term.
Without the `finalized` tag, an older fork does so to all blocks.

## An idle chain beside another history

The same tester showed that a second URL with another, growing history made all blocks unreadable once the right chain was idle for 30 s.

**Fixed where block 0 differs.** No reorg replaces that block, so the leader compares it between the two endpoints, and then disputes nothing.

**Otherwise it conflicts with never answering wrongly.** Endpoint 1 stays at the stored head. Endpoint 2 has the same chain id and block 0, differs from block 1,001 on, and grows. Neither has the tag.

- History 1: the chain is idle, and endpoint 2 serves a fork of it. Readability demands the stored block 2,000.
- History 2: a reorg has replaced the blocks from 1,001 on, and endpoint 1 has stopped. The stored block 2,000 is abandoned, and must not be served.

Every call has the same answer in both, for any length of time, so only a refusal is never wrong. `test_idle_chain_stays_readable_beside_an_endpoint_with_another_history`, an expected failure,
and the `depth` chain of the first test below have this very set-up and demand opposite results. `finality_depth` or the tag rules history 2 out, and the blocks then stay readable.
By the same argument, a reorg that breaks such finality by more than 1,024 blocks is served until `accept-reorg`.

**Tests.** `test_stopped_node_keeps_no_replaced_finalized_block_readable`, `test_replaced_blocks_are_disputed_from_the_first_poll_of_a_reorg_below_finality`,
`test_growth_ends_a_dispute_of_finalized_blocks_beside_a_backend_on_a_fork`, `test_idle_chain_stays_readable_beside_an_endpoint_with_another_genesis_block`.
