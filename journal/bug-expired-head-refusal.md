# A node that lagged for 60 s turned the check of head blocks off for an hour

**Found by** a review of the [receipt check](bug-partial-head-block.md). An independent tester (a model) showed the other side: a chain with
transactions that have no receipt stalled for 60 s, after each start and each hour.

**Cause.** A timeout alone decided that incomplete evidence is a trait of the chain.

**Fix.** `HeadRefusals` asks for evidence. If blocks 256 below the head have the same defect, it is a trait and delays nothing. Otherwise the block is
refused until the node has a complete later block, and for at least 60 s unless an earlier example still has the defect. The example is read again
every 10 s while blocks arrive. Once it is complete, it excuses nothing more, and if it has gained logs, all blocks that it excused are fetched again.
An example that never changed hid the late logs of those blocks, so the last 1,000 of them are read again too, at intervals that double from 10 s to an hour.

**Rejected.** Refusing without a limit: one transaction that never gets a receipt would stall the chain for good, and a node that serves it
later gives the same answers until then: the same header, the same receipts without that transaction, and complete later blocks. Comparing `gasUsed`
does not separate them, since a failed transaction on Ethermint uses gas too. Rebuilding `receiptsRoot` would need each chain's own encoding, and was not tried.

**Cost.** A lagging node stalls the head until it is 256 blocks behind. A defective block takes up to 64 headers and the receipts of 16 blocks.

**Remains.** A block that is indexed over 60 s after later ones is incomplete until then. Examples are in the leader's memory, so after a failover only the
recount is left.

**Tests.** The first three in `tests/rpc/test_head_refusals.py`, and `test_defective_block_is_fetched_again_although_an_earlier_one_keeps_the_defect`.
