# Running Garage without an operator

Figures are from three Garage 2.2.0 nodes on loopback, on a busy shared machine.

## Identity

Garage generates a random node key and does not fsync it. A node with an empty disk would be a new node, and someone would
have to change the layout. We derive the key from the secret and the node's name and write it before each start. Then
`bootstrap_peers` is known in advance, an empty node is the same node, and a key that a power loss emptied is just written
again. Other small files that come back empty are deleted, and the supervisor fsyncs the layout after each change.

Garage cannot merge two layouts with the same version, and a second `CreateBucket` would take the name from the bucket with
the data. Only the first storage peer does either, and only after all storage peers have reported what they have.

## Rebuilding a replica

Time from the start of an emptied node until it held all 40 test blocks:

| Version | Time |
|---|---|
| `repair tables` and `repair blocks` on the returning node | Not within 120 s. The table sync only **pushes**, so the node that lacks entries cannot ask for them. |
| Start the table repair on the peers too | About 20 s for an empty disk, and not within 40 s for an old one: the peers had not yet opened their own connection, and the next sync is 10 minutes later. |
| Start it 2 s after each new connection, from both ends | 13 s or 69 s. Blocks that were tried before the layout arrived wait 60 s for their retry. |
| Also `RetryBlockResync` | 9.7 to 10.0 s in five runs, of which 8 s are spent waiting for Garage's exchange of layouts. |

The admin API reads buckets from a quorum, but the S3 port from the local table. A node that we called ready still answered
`NoSuchBucket`, so readiness is now a real S3 request.

## The admin API

We first polled the HTTP admin API. Each Garage process then had 350 to 560 MB and had used about 2 CPU-seconds at the first
commit. Garage verifies the token with Argon2 on every request, and glibc kept each 19 MiB block in a per-thread arena.
`garage json-api` makes the same calls over the RPC port for about 10 ms of CPU each, and removes a port whose health
endpoint needs no credentials.

## A paused node

With `block_ram_buffer_max = "64MiB"` (see [object-store-ingest.md](object-store-ingest.md)) and 24 clients that each put
8 MB a second through one gateway, pausing another node caused no error. Throughput fell from 190 to 32 MB/s, and the slowest
put took 7.6 s: each block holds its share of the buffer until the call to the paused node times out after 2 s. It recovered
after about 72 s, when five pings, 15 s apart, had failed. Neither number is a setting. A larger buffer raises the cap in
proportion, and with more than three nodes only the blocks that belong on the paused one count.

## Disconnecting a silent node

In the full-scale run with a storage machine cut off, the first lookup came 31 s after the watermark. It was answered 78 s after the
cut, which is when the fifth ping fails. Garage's source gives the reason. It orders replicas by the mean of their *successful* pings,
so a lost node keeps its rank. It asks only as many replicas as it needs, and the next one only after the RPC timeout, 10 s at that size.
One read makes three such calls in a row: object, version and block.

| Option | Result |
|---|---|
| Hedge a read through other gateways | Already in place. The gateways rank the replicas alike, and each needs two of three for the tables |
| Let a lookup share the index merge's downloads | No gain: 28 s, then 31 s |
| A shorter RPC timeout | The same setting limits writes: 35 instead of 39 million events a second at 3 s |
| A newer Garage | conda-forge has only 2.2.0 |
| Relay the RPC traffic through the supervisor, which could then close it | Not built: every byte would pass through Python, and nodes learn each other's real addresses |
| **Probe each node, and shut down Garage's socket to a silent one** | Below |

Garage has no command to drop a connection, but a parent can copy a child's descriptor with `pidfd_getfd`. After `shutdown`, Garage's next
write fails, which fails all calls in flight, and later calls skip the node at once. The same probe says when to reconnect.

Ten clients each put 8 MB a second, and a reader asked all gateways in turn, 10 times a second. The figures are from 5 to 20 s after one
node's SIGSTOP, in three alternating pairs:

| Nodes | | Before | After |
|---|---|---|---|
| 3 | MB/s written, of 84 offered | 27, 32, 32 | 84, 82, 84 |
| 3 | Median read, s | 4.04, 0.02, 4.02 | 0.04, 0.03, 0.05 |
| 3 | Slowest read, s | 9.0, 1.2, 9.1 | 0.7, 0.5, 3.1 |
| 15 | Slowest read, s | 2.0, 5.0, 5.0 | 0.5, 0.5, 0.6 |

The remaining 0.5 s is the hedge delay of a read that is sent to the paused gateway itself. The 3.1 s came at a load average of 70.
