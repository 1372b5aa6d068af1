# The `finalized` tag of a lagging endpoint was ignored

**Found by** an independent tester (a model). The leading endpoint rejected the tag, so nothing was finalized.

**Cause.** A stale endpoint's check was dropped, and its success also ruled the default depth out.

**Fix.** If its own check fails, the leading endpoint takes another's finalized block, provided that it has the same hash there. That costs 2 calls.

**Test.** `test_finalized_tag_of_a_lagging_endpoint_counts`.
