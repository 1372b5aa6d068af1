# A leader that was cut off from etcd spent the provider's rate beside its successor

**Found** earlier, and kept as a known issue with an expected failure: the provider got the rate of two leaders for 1.5 s or more.

**Cause.** The peers take over after 1.5 s without a heartbeat. The leader stopped only when a write had failed 3 s after its last one.

**Fix.** Each heartbeat is a lease, whose length it names. The peers wait for its end, and after it the leader grants permits only for the head. Those [must go on](bug-lapsed-lease-counts-as-silence.md) until a heartbeat fails
3 s after the last one, so the provider still gets the polls of two leaders for a few seconds. Permits that workers have prefetched stay valid, but exist only while no rate limit is known.
See [work-follows-demand.md](work-follows-demand.md#terms).

**Tests.** `test_cut_off_leader_stops_using_the_provider_before_its_successor_starts` in `tests/coordinator/test_terms.py`, and `tests/end_to_end/test_metadata_outage.py`.
