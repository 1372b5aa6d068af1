# A stopped backend rolled finalized blocks back

**Found by** an independent tester (a model). One of two backends stopped on an abandoned block, and was served as `latest` again and again.

**Cause.** An abandoned branch was followed again once polls had shown it for 1.5 s, which a load balancer does by chance.

**Fix.** The chain's state keeps the last 1,024 abandoned hashes. No rollback goes to a head that the stored branch has outgrown since that head
was abandoned or first seen. For a head below the tip, 8 separate requests must also fail to find the tip. Never returning to an abandoned head
would stall a real A-B-A reorg on an idle chain, so that stays possible until the new branch grows.

**Cost.** 8 calls for a shorter reorg. A return to a branch that was outgrown waits for its next block. Up to 35 KB in a checkpoint.

**Test.** `test_backend_on_an_abandoned_branch_causes_no_rollback_in_this_term_or_the_next`.
