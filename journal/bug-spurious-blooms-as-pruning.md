# Blooms with extra bits passed for pruning

**Found by** the provider fault campaign, seed 791857450.

**Symptom.** Half of the blooms had bits of logs that don't exist. The only endpoint counted as pruned below block 42,559, and the chain stalled until the blooms changed.

**Cause.** An unexplained bloom counts against an endpoint if the block has a successful transaction without logs. Many blocks have one, so with frequent extra bits
a fifth of a region could look pruned.

**Fix.** Such a block is no evidence if both of these hold:

- No receipt is missing, its log indexes skip no value from 0 on, and its last transaction has a log. A node that had removed a transaction's logs would have had to renumber the others.
- Three of the last 128 blocks have extra bits although each of their transactions has logs, with the same contiguous indexes. Pruning spares recent blocks, and removes whole receipts.

The first alone would miss a node that renumbers, and the second alone one that omits a contract up to the head.

**Cost.** Up to 128 headers with their receipts, once in an audit that has seen such a block. A node that removes single logs from every route up to the head,
and renumbers the rest, now looks like such a chain.

**Not fixed.** Indexes that restart in each transaction, or a last transaction without logs, still leave the block suspect. Nothing tells those from pruning, so the chain stalls with the reason.

**Test.** `tests/ingest/test_spurious_blooms.py`.
