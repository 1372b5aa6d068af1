# One empty response kept a node without old headers from its old logs

**Found by** the provider campaign, seed 837947737.

**Cause.** Without old headers, only dense logs at the start show that none is pruned. That window was read once, and later audits retested only the header.

**Fix.** It is read up to four times, and again by each audit while the stall lasts. We took that for the seed's cause, but the seed still failed:
its chain had logs in blocks 1 to 5 and then none for 28,000 blocks. A log in the second block now counts as proof too. Without such a log, a sparse
start still stalls, since a node that has pruned those blocks' logs with their headers gives the same answers.

**Tests.** `test_log_of_block_1_shows_that_a_node_without_old_headers_has_its_old_logs`,
`test_node_without_old_headers_is_cured_after_an_empty_response_at_random`.
