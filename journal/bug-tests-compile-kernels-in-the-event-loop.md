# Tests compile kernels in the event loop

**Found by** `test_audit_of_an_honest_endpoint_costs_at_most_50_calls_and_3_percent_beside_the_bloom_sample`, whose audit took 574 calls if it ran first with an empty Numba cache.

**Cause.** Compiling `scan_response` took 8.9 s, so the pool handed out the probe again after `PROBE_TIMEOUT`, and two audits ran.
A node's processes load their kernels before they work. Tests that run the same code in their own process did not.

**Fix.** The session fixture `preload_kernels` runs the same steps before the first test. With an empty cache that took 24 s, and the test then compiled nothing and had one probe.

**Test.** The one above, run alone with an empty `NUMBA_CACHE_DIR`.
