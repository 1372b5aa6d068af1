# The audit of a pruned node never ended, and the archive beside it saved nothing

**Found by** an independent tester (a model): the pruned node got 10,283 header calls in 40 s, with no event saved and no stall reason.

**Causes.**

1. The node refused old headers by number, but served them by hash. The search for its first header followed the parent hashes, one block at a time.
2. On a sparse chain, the window that measures the density started below a short history. Its refusal counted as a new omission, which started the next audit.
3. Where the two histories overlapped too little, the stall had no reason, since the excluded archive still answered polls.

**Fix.** The search stops at a header that is served only by hash, and remembers the numbers that were refused. Refusals below the audited blocks are
ignored. An endpoint that contradicts the stored branch counts as unavailable at once.

**Tests.** `test_headers_that_are_served_only_by_hash_are_not_walked`, `test_node_that_keeps_only_recent_blocks_passes_its_next_audit`,
`test_stall_reason_names_an_endpoint_of_another_network_that_still_answers`.
