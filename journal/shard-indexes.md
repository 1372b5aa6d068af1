# Shard indexes

## Problem

Every API node merged the indexes of all segments: 6 bytes an event, so 120 GB at 20 billion, and 300 runs to probe for each key. The target was a store of that size on machines with 16 GiB of memory
and 6 GiB of free disk. [Key-ordered copies](key-ordered-copies.md) don't help there: they take 240 bytes an event, and each holder reads every segment to build them.

## Options

| Design | Outcome |
|---|---|
| Each holder merges the index of its own segments | Not built. Every lookup would ask every node |
| The old runs, restricted to a node's keys | Not built. A run numbers 65,536 row groups, so a key would still take 300 probes of 9 µs |
| Keep the merged index on API nodes while it fits | Not built. It saves a request in a small cluster, but the other path would run only on stores that no test has |
| **Sorted runs of a node's shards, in one format for one node and for many** | 3.7 to 4.0 bytes an event and copy, against 6.2. The merged index was deleted |

An entry is the key and then the row group's number, as a varint distance from the previous one. That distance is about 2^32 divided by the keys of a row group, whatever the run's size.

## Decisions

- **Digests, not listings.** Key runs are listed to every API process, which here would be 100,000 segments from each of 150 holders. A query instead carries about 30 sums of digests, over pieces that double from both
  ends of its range. A holder answers for the first pieces that it has exactly, and the next query divides the piece at which it stopped. So there is no state to outdate, and a differing segment costs a few requests and one probe.
- **The segment's holder cuts the slice.** Downloading whole indexes would be 70 GB for each node. A slice still decodes all keys of the segment, so that work is segments times nodes. A real shuffle would avoid it, but needs staging on disk.
- **256 shards**, since only a key's high byte is the same in all columns. That is too few for plain rendezvous hashing on 150 nodes, so loads are bounded. One more node there moves 6 to 8 of the 768 copies.
- **Three holders.** I began with two. After the loss of a zone, one more dead node would leave about two shards without an index, and their lookups would probe 12,000 segments each, on all nodes.
- **Only the first clause, at first.** `args.to` implies an event clause, whose shard would get every wallet lookup.
- **Key-ordered copies of only the newest 34 million rows** above 32 holders. They spread the load of the newest segments, which three nodes would otherwise take.

## Scaling

`benchmarks/lookup_scale.py` has up to 100,000 small segments and 150 holders, and [performance.md](../docs/performance.md#lookups) its table. A hundred times the segments left a hash at 1.4 to 1.5 ms.
A pool's latest 20 rose from 4.3 to 7.6 ms between the smallest and the largest case, since its rows then lie on more holders, which are at most one for each row. Without any index, a hash took 1.1 s of CPU and ended with a cursor.

Three things had been linear, and were changed: each scan copied the list of spans, each holder's key runs were compared with all records, and all holders were asked for their listings at once.
The first lookup after a commit still compares the partition with its previous version, which with a new segment takes 10 to 13 ms at 100,000.

## What failed

- A rehearsal with 2 billion events on 24 machines showed the index processes at 14.5% of all CPU time, 1.3 µs an event. Merges were 39% of that, and measuring the cache for each of 50 chains 12%. Merges now wait
  for 96 runs or the backfill's end, and the cache is measured every 5 s. With 20.2 billion events on 240 machines, the index processes then took 3.2%.
- In that larger run the lookup processes took 9.5% instead, against 2.3% with 24 nodes, presumably because each segment was read, verified and decoded for 240 slices. A lookup process now keeps
  96 MiB of decoded indexes, about 40 s of that backfill. A slice of 4 shards of a synthetic index then takes 0.22 ms instead of 0.93. That was not measured on a cluster.
- Half of that profile was NumPy's sort. A radix sort took 30 to 40 ns an entry, against 10 to 14 for NumPy with AVX-512 and 23 to 29 with AVX2, so it was dropped. The old runs needed no order, and took 47 ns an event; these take
  90 on one busy node, with one merge.
- Every storage node followed the commit log of every chain, at 0.4 MB/s of etcd's output for each. A large cluster now indexes only chains that the leader's progress shows to be large.
- An independent test found that a damaged manifest was never written again on a complete chain, and that a bucket's API nodes had no index after its last storage node had stopped.
- With a cache smaller than one key run, that run was built and evicted forever.
- The first profile of the holders was taken on tmpfs, which refuses `RWF_NOWAIT`, so every read took a thread.

## What it leaves

- A lookup that reads the segments asks one holder for each of them, at about 0.2 ms on the server and 0.5 ms on the holder. The latest 20 events of a quiet pool are in up to 20 segments. Only copies in key order avoid that.
- Keys have 32 bits. At 20 billion events, a transaction hash has an estimated 7 false row groups, extrapolated from 0.7 at 2 billion. More bits need a new segment format.
- The index process peaked at 1.2 GB of private memory in the run with 20 billion events, where it also holds the manifest and builds key runs. That was not profiled.
- A node whose shards change builds all of them again.
