# A long abandoned branch was finalized behind a gateway that splits batches

**Found by** `test_abandoned_tip_is_not_finalized_after_a_downtime`. The gateway sent each header call to a stopped backend if that had the block, so
an anchor in the same batch proved nothing. The backend's branch went on for 100 blocks above the stored tip, and only 64 headers had to link.

**Cause.** Only the link at the stopped backend's head shows the other branch, and 64 was a guess of where that is.

**Fix.** The headers must link from the tip to the finalized block's hash, or past the highest head that such a backend can have. Its branch has the abandoned
tip, and a reorg is followed up to 512 blocks below finality, so that is the tip plus the distance from the head to finality plus 512.
A step reads 64 of them and reports the head, and the next one goes on from there (`head/descendant_verifier.py`).

The first version gave the verification up at a broken link. The next poll then appended blocks of the stopped backend, and the status showed no stall.
It now stays at that link until the link holds or the tip is rolled back.

**Rejected.** Linking every block of a downtime costs 43,200 calls for a day of 2 s blocks, and never ends if the rate limit is below the block rate.
No bisection finds the backend's head, since a header does not show which backend sent it.

**Cost.** Up to 512 headers plus the distance to finality, instead of 64, before a catch-up hands blocks to the workers.

**Limits.** The links end at a header that is never served and at a link that never holds. A gateway that also sends the workers' `eth_getLogs` to the stopped
backend, for a fork above the stored tip, passes the check of each record unless [a sample of heads](bug-split-batches-confirm-abandoned-logs.md) reaches it: to tell that from an honest node takes a header for every block of a backfill.

**Unfinalized blocks.** A catch-up confirmed each step before it linked to the head, so the stopped backend's blocks were readable as unfinalized until 4 s after it had reached
the broken link (`test_catch_up_confirms_no_block_of_a_stopped_backend`). It now confirms only the step that reaches the head or `end_block`. So unfinalized blocks are refused during a catch-up of
over 4 s, and always behind a provider that is too slow for the follower to reach the head. An independent tester (a model) measured 34 s of refusals of `to_block=watermark` for 600 blocks at 25 calls a second, from 1 s.
That stays: samples cannot prove that a URL has one backend, and a refusal is better than abandoned events. Blocks below an `end_block`, and polls during a backfill, still rely on the anchor alone.

**Tests.** That one, and `test_tip_is_finalized_only_if_it_links_past_the_head_of_any_stopped_backend`.
