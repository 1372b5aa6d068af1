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
