# A stopped backend ended the dispute of a reorg below finality

**Found by** an independent tester (a model). One of a URL's two backends stopped on the tip of 30 replaced blocks. They were first refused, but 34 to 64 s later served again, on 4 of 6 chains.

**Cause.** A later search for the ancestor reached the stopped backend, and found a block above the real fork. After the rollback to it, the abandoned blocks were appended again.
By reading, that counted as growth of the stored branch, which ends a dispute.

**The first fix.** While blocks were disputed, the search took its hashes from batches that also had the polled head. None of 12 chains was then wrong.

**Cost.** A second request for each round of such a search. 10 of those 12 chains were still refused after 80 s. A rollback below finality needs 1.5 s of polls without the stopped backend.
Only confirming the found ancestor was as safe, and left all 12 refused.

## Behind a gateway that splits batches

There an anchor ties nothing to a branch. With the old headers routed to the stopped backend, the search found block 105 instead of 95, and blocks 96 to 105 stayed readable.
With all reads by number routed there, it found no change at all, and every replaced finalized block stayed readable.

**Fix.** Another hash proves that a block is replaced, but an equal one proves nothing. So the ancestor counts only if the other branch's next block has it as its parent. If that parent hash names
another header, by number or by hash, the search goes on below it. One honest node needs no further call, since the search has read that block.
An equal hash at the height of the conflict is overruled only once the other branch has grown, because nodes serve orphans by hash.
Before a rollback to a disputed block, the whole branch is linked from the conflict down.

The anchored search is gone. Its hashes came without headers, so their parent hashes could not be checked.

**A wrong guess** was that the search was the only cause. With half of all calls routed to the stopped backend at random, a second one showed. The poll of a rejected endpoint fetched no new headers, and read the tip by number.
If the stopped backend answered that, the new branch's head counted as growth of the stored one. Such a poll now links its headers to the tip first.

| Eight chains in one run of 70 to 75 s, 35 replaced blocks, 15 of them finalized | Served a replaced block over 5 s after the reorg |
|---|---|
| Before | 8 |
| With the parent hashes in the search | 6 |
| With both fixes, and no anchored search | 0, and the last such answer came within 4 s |

In a traced run, all eight stayed refused until the stopped backend was removed, since a rollback needs 1.5 s of polls without it.

**Rejected.** Linking the whole branch in every search costs a header for each replaced block before the dispute is committed, and the blocks are readable meanwhile: by calculation, 40 s for 1,000 blocks at 25 calls a second.

**Limits.** A parent hash whose header 16 rounds do not find refutes nothing, since the parent hashes of some chains do not link.

**A third branch.** The search still found too high an ancestor if the backend had stopped on a third branch. So the dispute is committed with the search's result, and the whole branch is linked afterwards. If that refutes the ancestor, the dispute is extended.

**Tests.** `test_overruled_forks.py`, `test_stopped_backend_hides_no_replaced_block_from_the_search`.
