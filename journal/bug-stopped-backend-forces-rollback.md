# A stopped backend rolled finalized blocks back

**Found by** an independent tester (a model). One of two backends stopped on an abandoned block, and was served as `latest` again and again.

**Cause.** An abandoned branch was followed again once polls had shown it for 1.5 s, which a load balancer does by chance.

**Fix.** The chain's state keeps the last 1,024 abandoned hashes. No rollback goes to a head that the stored branch has outgrown since that head
was abandoned or first seen. For a head below the tip, 8 separate requests must also fail to find the tip. Never returning to an abandoned head
would stall a real A-B-A reorg on an idle chain, so that stays possible until the new branch grows.

The first version knew that only from the term's last rollback. A second tester showed that A-B-A across a restart was then ignored, so that a late
endpoint kept confirming B. An abandoned head that is as high as the tip may now always return, and a lower one contests the tip if its endpoint
has left the tip for it (`test_return_to_an_abandoned_branch_is_seen_by_the_next_leader`).

**Cost.** 8 calls for a shorter reorg. A return to a branch that was outgrown waits for its next block. Up to 35 KB in a checkpoint.

**Test.** `test_backend_on_an_abandoned_branch_causes_no_rollback_in_this_term_or_the_next`.
