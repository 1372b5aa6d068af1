# A leader that could not reach the storage nodes kept its chain

**Found** by an independent tester (a model). Proxies dropped the storage traffic of the leader's machine, on a chain whose blocks are too large for etcd. The chain stalled for all 75 s observed, beside two healthy coordinators.

**Cause.** The probes of a stale head timed only the provider and etcd, so no peer counted as faster.

| Option | Why not, or result |
|---|---|
| Add a storage request to each probe | Probes need a stale head and spare rate, and start only 10 minutes after a handover. A backfill's leader needs the storage too, for children. Not built |
| Count the failures of the leader's own requests | They don't show whether a peer would do better, and an outage of the store would move every chain. Not built |
| Every coordinator checks the storage every 2 s, and puts its streak into its heartbeat | Built |

**Fix** (`leadership/storage_check.py`). The check is the choice of a write's targets, or with a bucket one read of an absent key. A leader hands all chains to a peer once each has added three checks to its streak, the leader's failed
and the peer's passed. So the evidence overlaps, and neither the start nor the end of a common outage moves anything. A coordinator that fails its checks gets chains last. The tester's case then passed after 14.2 s.

**Cost.** Each coordinator with a peer sends up to nine status requests every 2 s, or one request to the bucket.

**Tests.** `test_leader_without_storage_hands_over_within_the_rate` and `test_outage_of_the_object_store_moves_nothing` in `tests/coordinator/test_handovers.py`.
