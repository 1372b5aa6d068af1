# An accepted broken link could join two branches

**Found by** an independent tester (a model), by reading, and then shown in a test of the follower.

**Cause.** After 8 s, a link counted as broken by design if reads by number kept the old tip and a read by hash found no other parent.
A load balancer that sends both to a stopped backend passes that.

**Fix.** Both blocks are also read in one batch with the head. That costs one more request for each step with a broken link.

A gateway that splits batches passed that too. So the reads by hash now include both blocks: a backend that has the parent and lacks the child proves nothing.

**Tests.** `test_broken_link_is_not_accepted_if_the_backend_with_the_head_has_another_parent`, `test_broken_link_is_not_accepted_if_reads_by_hash_reach_the_stopped_backend`.
