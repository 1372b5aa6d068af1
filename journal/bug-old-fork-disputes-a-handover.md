# A stopped backend's old fork disputed finalized blocks after a handover

**Found** by an independent tester's script, [whose set-up began to fail](set-ups-that-fail-more-often.md). Half of the calls reach a backend that has stopped on a fork 1,000 blocks below the head.
In 6 of 240 trials, the finalized blocks from the fork on were refused. Where that was watched, it lasted for the remaining 50 s, since the chain is idle.

**Cause.** A backend's old fork disputes nothing while its URL also shows the stored branch. The follower had started on the stopped backend, and then handed the blocks up to 1,900 to the workers.
That leaves the head unlinked until the next round of headers. A choice in those milliseconds found no head on the stored branch, and a dispute ends only once that branch has grown.
The three traced trials all had this state. It is a regression: 0.2.0 waited 1.5 s before such a dispute.

**Fix.** The head whose read has confirmed the base counts as one of the stored branch while it is unlinked and the tip is that base.

| Option | Why not |
|---|---|
| Any higher unlinked head of the URL prevents the dispute | It may be of the fork's own branch, or of a third one |
| Wait 1.5 s again | Behind such a gateway the links can take longer, and every other dispute would come later |
| End the dispute once the head is linked | A stopped backend also shows the stored branch after a true reorg |

**Result.** No refusal in 120 trials, of which 71 finished their backfill in time on an overloaded machine.

**Cost.** A true reorg to an older head right after a handover is disputed once samples no longer find that head, as it is for a linked one.

**Tests.** The last two of `tests/coordinator/test_heads_below_finality.py`.
