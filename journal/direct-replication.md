# Direct replication instead of a bundled Garage

## The problem

- **Durability.** Garage 2.2.0 opens LMDB with `MDB_NOMETASYNC` whatever `metadata_fsync` says (`src/db/lmdb_adapter.rs`). The page that
  makes a transaction visible is synced only by the next transaction, so a power loss can undo a node's last acknowledged write. No setting
  closes that: its SQLite engine uses WAL with `synchronous=NORMAL`, and its Fjall engine refuses `metadata_fsync`. We never saw such a loss.
- **Health.** Garage does not say whether a node holds its copies. An empty node counted as healthy, and a rolling disk replacement lost segments.
- **Cost.** It took as much CPU time as the workers, and stayed responsive only because the supervisor closed its sockets with `pidfd_getfd`.

Segments are immutable and etcd already orders every change, so replication needs no consensus of its own.

## Options

**Keep Garage and infer its health.** A node counted as lagging from its start or disconnection until every node had pushed its tables, the
entry counts matched, and its block queue was empty. That made the rolling replacement safe, but could only call all segments
under-replicated or none, and left the other two problems. Commit 8f279e8 is the last with it, and with both stores behind `--storage`.

**Files on the nodes, placement in the commit log.** Chosen. [docs/storage.md](../docs/storage.md) describes it.

`benchmarks/object_store.py`, 0.8 GB in objects of 5 to 25 MB, three nodes on one busy machine; one run for Garage and two for the others.
The shared disk set the throughput, 100 to 200 MB/s in every row. Each row adds one change to the row above.

| | CPU s per GB written | Read of 16 to 64 KB: p50, ms | CPU ms per read |
|---|---|---|---|
| Garage | 18.7 | 15.6 | 8.6 |
| aiohttp over TLS, through the page cache | 13.9, 14.7 | 1.6, 1.4 | 1.7, 1.5 |
| O_DIRECT through a reused 4 MiB buffer, so reads are cold | 8.5, 8.9 | 2.2, 2.7 | 2.0, 2.1 |
| Unix sockets within a machine | 4.9, 4.3 | 2.3, 5.2 | 1.7, 2.1 |

The first version gained only a quarter. Allocating page cache cost more than TLS.

Nodes at first held each upload whole, and one reached 1,665 MiB under load. They now write and send in blocks. The same benchmark, later:

| | MB/s | CPU s per GB | Peak MiB of a node with `--writers 48` |
|---|---|---|---|
| Whole objects | 258 | 4.5 | 1,209 |
| Blocks of 1 MiB, 48 threads | 288, 320 | 6.0, 6.2 | 279 |
| Blocks of 4 MiB, 32 threads | 247 to 298 (4 runs) | 4.7 to 5.2 | 471 |
| The same with huge pages for the O_DIRECT buffer (chosen) | 454 to 561 (4 runs) | 4.7 to 5.5 | Not measured |

Huge pages were tried to save CPU time, which they did not.

A backfill of 40.3 million events on five virtual machines of 4 cores, each with its own simulator, in alternating runs with exact digests.
Their traffic runs through tunnels that use the same cores, and their disks are loop devices. This and the faults below predate the blocks and huge pages.

| | Seconds | CPU seconds of the storage processes | Of the workers |
|---|---|---|---|
| Garage | 26.6, 28.1, 25.7 | 80.8, 80.5, 80.2 | 79.1, 76.0, 77.2 |
| Direct | 23.3, 23.4, 24.0 | 30.6, 26.3, 30.2 | 77.1, 74.2, 78.4 |

## Faults on separate machines

Five machines and up to 49 million saved events. The provider was off during each check, which compared the digest through the watermark
and read every committed object against its checksum. Nothing was lost. Each was run once.

| Fault | Healthy again after |
|---|---|
| Power loss of all nodes during the backfill, twice; before the second, of the leader alone, a partition of two nodes, and a pause | Not timed |
| A full disk during the backfill, then an old disk | 16 s |
| Each of three data directories erased in turn, with 1.2 to 2.1 GB; then the other two at once | 15 to 19 s; 21 s |
| Three bytes overwritten in every file of one node, then another node drained and switched off | The drain took 10 s |
| The leader killed during a drain | 14 s |

A second campaign, at commit 33d6d5b, had six machines of 2 cores and a client that compared random ranges with the ground truth throughout.
The provider was stopped with each fault of the first four rows, and was off for the others. After each row every copy in every placement
was checked against its checksum, and the saved count against the highest that the client had seen. Nothing was lost.

| Fault | Saved events |
|---|---|
| Power loss of the leader's machine during the backfill | 5,275,313 |
| Power loss of all machines during the backfill | 9,222,839 |
| A full disk for 60 s, and three partitions in a row, the last without a quorum | 18,356,807 |
| A worker paused between upload and commit for six generations of 12 s. The leader cancelled its task | The same |
| An old disk, with its etcd member; a flipped bit in every file of a node; all five data directories erased in turn | The same |
| The leader's machine killed during a drain | The same |
| After the rest of the backfill: the leader's machine killed during rebalancing, and during a repair | 40,514,624 |

The final digest was exact. Of the client's reads 9,906 were exact, none was wrong, and 1,074 failed; it also asked machines that were off.
The first try at rebalancing moved nothing, because a backfill that is stalled still counts as running.

The simulation's planted "no fsync" changes only its model of a disk, so it said nothing about the real one. `tests/storage/test_power_loss.py`
rebuilds real nodes' directories from what they had synced, and fails without the sync of the file or of the directory.

The migration from 0.1.0 was killed 12 times in a row under each of `node`, `cluster` and `run`, at random times and file counts, with
3.6 million events and no provider. The digests were exact after Garage's files had been deleted.

## Memory for responses

A node reached 3.7 GB under 47 readers. Each response held several copies of a 4 MiB block, and nothing bounded their number.
`benchmarks/object_store.py --gigabytes 0.1 --readers 400`, one run each on a busy machine:

| | Peak MiB | MB/s |
|---|---|---|
| Blocks of 4 MiB | 1,864 | 137 |
| A budget of 128 MiB, blocks of 1 MiB, writes of 256 KiB | 411 | 247 |

At full scale, the largest of 45 nodes then peaked at 693 MiB through a backfill, a repair and a whole digest.

The same benchmark reproduced uvloop's "Fatal error on SSL protocol". The first guess had been a connection closed while its reading was
paused. It is one closed as its handshake ends, so a cancelled request now leaves its handshake to finish.

## Decisions

- **A record's disk ids are only a hint for readers.** Later moves are separate log entries. Rewriting the records would invalidate snapshots
  and indexes at each move, and workers don't follow the log. A reader that finds no copy asks all nodes, which also makes a restored backup
  with outdated placements work unchanged.
- **The leader compares full file lists** instead of tracking what nodes report. Empty, old and damaged disks, restores, and the migration from
  Garage are then one case: a copy is missing. Planning takes 0.1 s for 7,000 objects on 47 nodes and 0.8 s for 70,000, so rounds get rarer with size.
- **Deletions are fenced on the node.** A deposed leader's deletion can arrive after its successor has made that surplus copy a needed one.
  The node refuses a deletion that rests on a file list older than its last confirmation of the copy. The simulation finds the bug without it.
- **The commit log lists the replaced disks.** The first version counted any disk id toward the majority. In 2 of 1,500 simulated runs a writer was
  paused while its disks were replaced one by one, and then committed an object that existed nowhere. The 100 seeds of the test had passed.
- **A node that is given up does not make an object lost.** Otherwise a minute's outage of all storage nodes would fetch the whole chain again.
- **A backup names the storage nodes, but not their addresses.** A restored cluster has to wait for a node that starts late, and must never
  reach the nodes of an original that still runs with the same secret.
- **The disk id also depends on the node's name.** A test that overwrote three id files with the same bytes gave three nodes one id. Cloned
  machine images would do the same.
- **The migration keeps Garage's files.** Deleting them would free the space by itself, but would end the way back to 0.1.0.
