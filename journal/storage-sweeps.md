# A coordinator's requests to the storage nodes

**Problem.** On 240 storage machines with 720 workers, 50 chains and 6 coordinators, the leader of the one large backfill and about 8 small chains
used a whole core, 22% or more of it in TLS handshakes. The backfill reached 10 million events a second, against 97 million alone,
and changed its leader 19 times in 150 s. etcd was overloaded for the first 100 s by another cause.

**Cause.** Each chain's replication round asked all nodes at once, so 8 chains needed 8 connections per node. The handshakes delayed the status
requests past their 3 s. A timeout closed the connection, and its node looked changed, which started the next round of every chain.

**Decision.**

- Rounds and the garbage collector's listings take turns, at 100 nodes a second for the process (`replicated/pacing.py`). Up to 16 nodes, nothing waits.
  Idle rounds use a quarter of that rate, but come at least once a minute. Repairs that copy 8 or more objects a round are exempt, except during a backfill.
- A status request goes on for 15 s after its caller's timeout or cancellation. This also covers writers and the API's replica probe.
- A node's silence counts from the first round that it misses. Before, one miss after an idle minute gave it up.
- Balancing leaves each member's heaviest backfilling chain in place. Its measured load is no guide, since that falls while it waits for an overloaded leader.

`python benchmarks/storage_sweeps.py`: 240 stand-in nodes, 8 chains without objects, 60 s. One run each, on a shared machine; "before" is 4f4c0cae.

| | Handshakes | Status requests | Inventories | Cores |
|---|---|---|---|---|
| Before | 2,585 | 24,060 | 15,643 | 0.40 |
| After | 240 | 3,840 | 1,920 | 0.07 |
| Before, `--stall-seconds 4` | 7,028 | 2,792 | 0 | 0.58 |
| After, `--stall-seconds 4` | 794 | 8,400 | 5,722 | 0.19 |

**Options that were not built or measured.**

| Option | Why not |
|---|---|
| Inventories only from the nodes in a chain's placements | The planner's targets, its surplus copies and the health report all need every node's inventory |
| A semaphore for handshakes | The nodes of a lost zone would hold its slots, and healthy nodes would time out |
| Longer idle timeouts for connections | The status poll, which the chains already shared, uses them every 7 s |

The scrubber asks only an object's holders. The replica probe asks each node once for all chains.

**What remains.** The cost is bounded, but the delay grows with chains times nodes: 50 chains on one coordinator with 240 nodes would need 112 s for a
round of each (computed). One inventory request for all of a process's chains would remove that. A deletion of garbage and the replica probe still ask all nodes at once.
