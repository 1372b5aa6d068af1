# A hung disk of the leader stopped calls and transaction fields

**Found by** an independent tester (a model), with `fsfreeze` on the leader's machine. The watermark followed the head, but `call_frontier` stopped at the first record that was not inline.
On a provider with 128 blocks of state, the results of the following blocks were lost for good.

**Cause.** A download returned only after its bytes had been written to the disk cache. The write blocked in a thread, so the event loop and the heartbeats went on, and nothing moved the chain.
Each such write also took a thread of the default executor, which connects to etcd.

**Fix.** Those writes have their own threads (`storage/cache/writer.py`), and a read waits for its write for at most 1 s. While any write is that late, none is queued or awaited, so the memory of pending writes is bounded.
A skipped write only causes a miss. This applies to every process that downloads.

| Other option | Why not |
|---|---|
| Never wait for the write | A slow disk would queue any amount of data, and reads in quick succession would download a part twice |
| Hand the chains over when the disk hangs | The leader needs its disk for nothing else, and workers and API servers would still wait |

The cache's other writes, such as a file's time or the claim of a bucket's object, run on the event loop. If they block, the heartbeats say so, and the chains move.

**Cost.** Nothing is cached while a write takes over 1 s, as in the eviction from a very large cache.

**Checked.** In the tester's script, `call_frontier` now equals the watermark in all four samples of the 72 s, and afterwards.

**Test.** `tests/storage/test_hung_cache_disk.py`.
