# What an old node does once the new release has the store

**Problem.** The changelog said that an old node's API "answers 500" during a rolling upgrade. `python -m tests.upgrade` ran it with the real 0.1.0: three full nodes and one with only
`api` and `worker`, upgraded last. The sentence was mostly wrong, and the truth was worse. After the takeover that node could not decode the new log entries, and kept its last state:

| Request to the old node | Answer |
|---|---|
| `to_block=finalized` | 200, from a state that never advanced again: 120 of 120 probes |
| `to_block=latest` | 503 `stale_head`, which blames the provider |
| A cursor or a stream id from an upgraded node | 500, with a msgspec traceback in the log: 16 requests |

No row was wrong, but a client of finalized blocks saw a chain that had stopped, and no error.

**Options.** The old code is fixed, so the new release can only write something to which it already reacts.

| Option | Result |
|---|---|
| Write only entries that 0.1.0 reads until all nodes are upgraded | No refusal at all, but nodes without a role in the election are not registered anywhere, and every new mutation would need a second form. Not built |
| Delete the store id, which 0.1.0 reads as "the store is empty" | 503 with a false message, and the id would need a second key. Not built |
| Replace the store id in the first coordinator's term | It also restarts the new release's processes, and each node's record of its start would have the old id, so its next edit of an applied config would be ignored as after a restore. Not built |
| Replace it in the start's transaction that raises the format | Chosen. Format 1 already had that transaction |

The old processes exit within a second, and each restart logs "The metadata store has format version 4, and this version of chainfill reads only format versions 1 to 3". Their port refuses
connections, which a load balancer understands. Their supervisor keeps etcd and the storage node. Processes of format 2 don't watch the store id, and behave as before.

**Measured** with four nodes, the clients and PostgreSQL on 3 cores, one run each:

| | Checked answers | Undocumented refusals | Longest time without `latest` on any node |
|---|---|---|---|
| Before | 8,684 | 16 | 1.8 s |
| After | 9,753 | 0 | 2.7 s |
| After, with the old coordinators paused beside the first upgraded node | 10,823 | 0 | 11.2 s |

In the last run the only upgraded node was still compiling its kernels, which took 18 s and also delayed its storage node. A later ordinary run, whose upgraded nodes compiled for 29 s, had a gap of 14.7 s. The check does not wait for that, but the manual says to wait for healthy replicas between two nodes.

**What remains.** An upgraded node serves nothing while the old release leads, so capacity falls to one node of three before the takeover.
