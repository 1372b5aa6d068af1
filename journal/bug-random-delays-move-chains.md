# A provider's random delays moved chains

**Found** by an independent tester (a model). The provider delayed a random half of its responses by 3 s, for all nodes alike. In 4 of 4 runs a leader handed over within 100 s, and then got no chain for 10 minutes.

**Cause.** Two own probes were compared with the median of three of each peer, again after each probe.

**Fix.** A peer must still be twice as fast, and Fisher's exact test must put the chance of that difference below 2 in a million. That takes 11 probes of each, or up to 20 if some disagree. Probes now overlap, and start every 0.25 s.
Their results count in the order of their starts, since in that of their ends a peer's first ones would all be fast.

A rank-sum test was considered. It misses a peer with a few outliers beside a leader that is always slow, which the old rule accepted.

The tester's case then had no handover in five runs of 200 s.

**Cost.** A slow leader needs about 2 s longer for the comparison, by calculation, and [more under a low rate limit](rate-across-leaders.md#costs). A chance remains: it is a test, not a proof.

**Test.** `test_provider_that_delays_responses_at_random_causes_no_handover` in `tests/coordinator/test_handover_policy.py` covers 3.5 hours for each of three shares of delayed responses.
