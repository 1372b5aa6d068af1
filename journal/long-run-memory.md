# Memory at the head

An API process that only followed the head grew from 145 to 376 MiB in 37 minutes. `benchmarks/memory.py` reproduces that
faster, with 50 blocks and 2,500 events a second and a reorg every 5 s. The figures are private MiB on one machine, one run each.

| Version | Blocks | Idle API | API with a client | etcd |
|---|---|---|---|---|
| Before | 36,000 | 130 to 296, rising | 182 to 390, rising | 50 to 480, rising |
| Inline blobs cached by weak reference; etcd with `snapshot-count` 500 and `GOGC=50` | 30,000 | 123 to 142 | 183 to 218, rising | 34 to 304, rising |
| Inline bytes limited to 32 KiB a second | 44,000 | 216 to 281, rising | 264 to 404, rising | 52 to 148 |
| Inline records and head objects merged together; objects fill the budget too; cache entries expire | 100,000 | 138 to 140 | 192 to 217 | 52 to 60 |

- The index cache was keyed by the inline blob and counted only the index. So each entry kept a block's bytes alive, uncounted.
- etcd keeps its last 5,000 Raft entries in memory whatever its options, and compaction does not free them. Its size is
  therefore set by the bytes per write, and only writing fewer helps. A chain above 32 KiB a second, about 180 events, now
  writes its head to the object store and waits for it. The 25 events a second of a chain with 2 s blocks stay inline.
- That limit first made things worse. Inline records and objects now alternated, and each kind was merged only with its own, so
  527 spans stayed for good. Any chain with a block over 256 KiB now and then had the same fault.
- Bounded caches are not level either: they fill over hours with segments that merges have replaced. Entries now expire
  after two unused minutes.

What still grows is the manifest, by one entry per merged segment.
