# A stale fork mark stalled the chain until its leader restarted

**Found by** an independent tester (a model): after a reorg below finality that followed a handover, every later head counted as a deep fork. A review had predicted the kind, since retries reused the headers and links of the attempt that had failed.

**Cause.** The old tip had its hash only in a record, which the tree does not know. A search below it marked the block itself as a fork, and the mark outlasted the rollback to that block.

**Fix.** Links that pass a block with a record's hash end there, and a rollback removes the mark of its ancestor. For the whole kind:

- A later header corrects an earlier parent hash, and a failed read fetches its headers again.
- After 10 s of failed steps or link rounds without a commit, the follower drops the headers, links, shortcuts, marks and tags of the heads that it is to follow. The interval doubles up to 160 s.

**What a reset keeps.** A new term would also drop the shown heads and the links of rivals. But those only refuse, and a conflict needs 30 s of their history to end, so a reset every 10 s would never let it.
A head below finality keeps its marks too, since it would hold back no confirmation while it is unlinked. A dispute is not lifted for 10 s after a reset.

**Cost.** A stalled catch-up fetches its headers again at each reset. The blocks above the finalized one may be refused for those round trips.

**Tests.** `tests/coordinator/test_follower_recovery.py`.
