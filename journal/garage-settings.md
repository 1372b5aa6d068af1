# Garage's settings against its CPU time

With three replicas, Garage takes nearly as much CPU time as the workers. [object-store-ingest.md](object-store-ingest.md) has the
settings that matter on separate machines.

Two clients put 320 MB of random bytes into `chainfill cluster --stores-only` at commit 420a3c5, in objects of 16 MB. Figures are
CPU-seconds of all three nodes per GB; at 56 bytes an event, 30 is 1.7 µs an event. The variants took turns for three rounds, each
changing one thing. The load average was 38 to 106 on 32 cores, so differences under 15% are noise.

| Variant | CPU s per GB | Taken |
|---|---|---|
| 4M blocks, no compression, fsync, LMDB, a thread per core | 28.2, 29.8, 34.2 | |
| Objects of 1 MB | 64.0, 66.3, 78.0 | No |
| Objects of 4 MB | 33.8, 35.6, 40.0 | No |
| 1M blocks, Garage's default | 28.5, 41.0, 41.8 | No |
| 16M blocks | 24.2, 27.1, 30.0 | No: each cold lookup would read four times as much |
| zstd level 1, Garage's default | 25.8, 30.0, 30.6 | No. Random bytes are its cheapest case, so this is a lower bound |
| No fsync | 24.8, 25.9, 27.4 | No: a power loss would lose acknowledged objects |
| Unsigned payloads | 21.3, 30.3, 35.3 | No: the signature is the only check of an upload |
| 1 thread | 26.6, 28.8, 34.4 | No |
| 2 threads | 25.8, 26.2, 32.5 | Decided on separate machines |
| 4 threads | 28.6, 30.7, 32.5 | The same |
| glibc's default malloc thresholds | 25.3, 28.6, 35.5 | No difference |

With `db_engine = "sqlite"` every upload failed in this set-up. The cause was not looked for.

No safe setting is a lever. Half of the time is in the kernel (page cache, sockets, wake-ups) and 40% in Garage's own code, which
hashes each block and encrypts the traffic between nodes. The levers are ours: large objects, and few bytes per event.
