# A new leader forgot that an endpoint had served another network

**Found by** a review. It was not seen on a running indexer.

**Symptom.** A load balancer with a backend on another network needs 16 passed checks in a row. After a failover or a restart, one was enough.

**Cause.** The mismatch was only in the leader's memory.

**Fix.** It is saved in the endpoint state, in the transaction that discards the endpoint's fetches, and the next network guard starts from it.

**Cost.** One optional field in that state. After a restart with a corrected URL, the backfill waits for 16 header calls.

**Test.** `test_endpoint_that_showed_another_network_needs_all_passes_in_the_next_term`.
