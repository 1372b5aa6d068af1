# One empty response kept a node without old headers from its old logs

**Found by** the provider campaign, seed 837947737.

**Cause.** Without old headers, only dense logs at the start show that none is pruned. That window was read once, and later audits retested only the header.

**Fix.** It is read up to four times, and again by each audit while the stall lasts.

**Test.** `test_node_without_old_headers_is_cured_after_an_empty_response_at_random`.
