# All copies of a segment could be in one zone

**Found by** reading the write path for the loss of a zone.

**Cause.** A writer waited for any two nodes' statuses and then 0.25 s, and other nodes stood in for the late ones. A write
was confirmed by any two copies. So a writer whose links to the other zones were slow, as in the seconds before a cut, put all copies in its own zone. The
leader spreads copies again only while no backfill runs.

**Fix.** With three or more failure domains, both waits and the confirmation need nodes in two of them. With two domains they don't, since the loss of either would then stop all writes.

**Cost.** While two of three zones are down, nothing is written until their nodes are drained. etcd has no quorum then either, if it is spread over the same zones.

**Test.** `test_write_is_not_confirmed_by_copies_in_one_of_three_zones`.

## Timing the loss of a zone

`benchmarks/zone_loss.py` cuts off the zone that leads both the chain and etcd. Its first run, under a rate limit of 30 calls a second, had 10.5 s without a commit, against a target of 10 s.
The new leader had been elected after about 2 s. While a rate limit is used up, records are verified only every 1,000 calls or 20 s, which probably explains the gap; it was not traced. That workload
stays as `--limit rate`. With `--limit latency`, where commits come several times a second, the gap was 2.3 s.

A later control settled it. With the same seed, the longest gap was 10.4 s with the cut and 20.7 s without any fault, and the first commit came 5.0 s after the cut. So the gap is that schedule, and the zone's loss adds nothing to it.
