# A new leader forgot what an endpoint had served

**Found by** a review of the design, and shown by an independent tester (a model).

**Symptom.** Each node had its own proxy URL. After a failover, an audit finding repaired none of the blocks from before it.

**Cause.** The saved findings were keyed by the host and port of the leader's own URL. Two more paths lost them, by reading: a worker dropped its reports while it
had no leader, and a leader ignored the served ranges of its predecessor's permits.

**Fix.** The key is the endpoint's label in the stored config. If an endpoint leaves that config, the new ones inherit its served, suspect and pending blocks, since
a URL may only have changed. They don't inherit its workarounds, which would slow a sound replacement down for good. A worker repeats its findings of the last 5 s
to the next leader, ahead of its open commit requests.

**Cost.** A finding shortly before a failover may be counted twice, and a finding on a new URL also repairs the blocks of the old one.

**Tests.** The first three of `tests/rpc/test_endpoint_failover.py`, and `test_omission_that_is_found_without_a_leader_reaches_the_next_one`.
