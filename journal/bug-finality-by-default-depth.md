# Without the `finalized` tag, blocks 256 below the head are labeled finalized

**Found by** a review of the documented limits. **Open.** A reorg of 300 blocks abandons events that were labeled finalized.

**No depth is safe.** Take a chain without the tag, and any rule that finalizes a block after finitely many answers. A second chain gives the same answers up to that moment, and
then replaces the block. Headers, receipts and further endpoints are the same on both, so the rule labels an abandoned block. Only finalizing nothing is always right.
A larger depth, or one that is learned from earlier reorgs, moves the limit and is still a guess.

**Attempt: finalize nothing**, as is already done when the tag fails in another way. The test then passes, and the chain is indexed. But with 3,000 blocks and 428 events:

| | Depth of 256 | Nothing finalized |
|---|---|---|
| Events of `to_block=finalized` | 392 | 0, for good |
| Events that `chainfill verify` compares, with exit code 0 | 392 | 0 |

Streams with `finalized` and `sink postgres --finalized` read the same range. The manual has promised the depth of 256, so programs that rely on it would silently get nothing.
The attempt was not kept.

**What holds.** Such a reorg is followed up to 512 blocks below the label, and consumers get a rollback. `finality_depth` sets the operator's own bound.

**Fixed: the answers after a deeper one.** It waits for `accept-reorg`, since it looks like another network. Meanwhile `to_block=finalized` returned 107 abandoned events with HTTP 200
after a reorg of 1,000 blocks, and only the status told. The leader now commits `DisputeBlocks`, and readers refuse the blocks above the last shared hash until the rollback, or until a poll
confirms the stored branch. Finality by the tag or by a configured depth is no guess, so those blocks stay readable.

At first any confirmation ended the dispute. An independent tester (a model) showed that a second endpoint which had stopped on the old branch then did so at every poll, while one that
was 2 blocks below the tip never did. It now ends when an endpoint shows the finalized block, and has advanced if another one still disagrees (`test_stopped_endpoint_ends_no_dispute_of_finalized_blocks`).

A stopped endpoint or backend still [delayed the dispute](bug-stopped-node-outlasts-deep-reorg.md).

**Cost.** On a chain without the tag, a URL that serves another history under the same chain id makes all blocks unreadable, unless another endpoint has them, and has another block 0 or has shown a new block within 30 s.

**Tests.** `test_blocks_finalized_by_the_default_depth_are_refused_while_a_deep_reorg_awaits_acceptance`. `test_no_finalized_event_is_abandoned_on_a_chain_without_the_finalized_tag` is an expected failure.
