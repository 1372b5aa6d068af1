# A stopped backend got an abandoned tip finalized

**Found by** an independent tester (a model). A reorg during a downtime, and one backend behind the URL that had stopped on the old tip.

**Cause.** The follower joined the old tip to a new base by reading the tip by number, which the stopped backend answered. The checkpoint,
a base by depth, the hash of `end_block`, and finality during a backlog or a catch-up relied on the same kind of read.

**Fix.** Such a read now shares its batch with an *anchor*, a later header of the followed branch (`rpc/anchored_calls.py`). A backend that has
the anchor has its ancestors. A gateway may split a batch, so before a tip is finalized without a link, the 64 headers above it must link to it too.
Comparing only the next block's parent hash was the first idea; a backend that stopped one block higher passes it.

A second tester showed that a gateway whose `latest` is ahead of its reads by number never served the anchor, so the chain did not start. The follower
now waits up to 7.5 s for it (`test_chain_starts_although_only_the_latest_tag_reaches_the_newest_blocks`).

**Cost.** About 5 more calls for each handover, 64 more if the tip was unfinalized, and 2 for each step of a catch-up.

A branch that went on for over 64 blocks was [still unseen](bug-long-fork-behind-split-batches.md) behind a gateway that splits batches.

**Test.** `test_abandoned_tip_is_not_finalized_after_a_downtime`.
