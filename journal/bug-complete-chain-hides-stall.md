# A `complete` chain hid its stall

**Found by** an independent tester (a model). After a deep reorg or the loss of a segment, a chain at its `end_block` stayed `complete`, so the
operator never saw the `accept-reorg` or `repair` command.

**Cause.** The status tested for `complete` before it looked at the stall reason.

**Fix.** The stall comes first. That alone would show a finished chain as `stalled` whenever its provider is switched off, so the leader leaves
outages out while the chain is finalized through `end_block`, has no work, and no endpoint contradicts it.

**Cost.** None.

**Test.** `test_complete_chain_reports_a_deep_reorg_but_no_provider_outage`.
