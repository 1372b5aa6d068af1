# Key-ordered copies

## Problem

The latest 50 events of a pool or a wallet cost 2 to 3 ms of CPU on one node and 7 to 14 ms with 12 holders, against 0.7 ms for PostgreSQL with JSON.
Segments are in block order, so those 2.5 KB of rows took about 100 reads of 1 MB in all, on five or six holders. The target was 0.3 and 0.6 ms.
[The lookup path](lookup-path.md) has the other half of the work, and the final figures.

## Options

`benchmarks/key_layouts.py` builds both layouts from the same 10 million events, with the same keys and row encoding, and compares their answers.
It is one run on a busy machine, warm and without HTTP. The times include the Python around each kernel.

| | 16-row pages in block order, with a posting for each row | **Key-ordered runs** |
|---|---|---|
| Pool, Zipf; uniform | 52; 36 µs | 13; 14 µs |
| Wallet, Zipf; uniform | 44; 21 µs | 14; 15 µs |
| Of 12 holders, those with the pool's rows; the wallet's | 4.4 to 5.9; 1.6 to 2.4 | 1 |
| Bytes an event, as a second copy | 113, and an estimated 9 of postings | 131 |
| Bytes an event, as the only format | An estimated 4 more than a segment, from an earlier prototype with a shared dictionary | Not possible |
| Ordering and writing, per event | 1,100 ns, mostly an unoptimized sort | 390 ns |

On one node either would do. With holders the fan-out decides: a request costs its two ends 0.3 ms or more even when it is one kernel call, so five of
them are several times the target. Small pages are cheap only if they replace the segments. That gives up Parquet, needs a migration of every store, and
changes the backfill's writer. As a second copy they are no smaller than the runs.

## Decisions

- **Only the newest 512 rows of a key in each run.** A full copy has about 2.3 entries an event, most of them for routers and busy pools, whose older rows are dense
  in the segments anyway. A marker tells where the rest begins. On 10 million events, 64, 128, 256, 512 and 1,024 rows give 94, 106, 118, 131 and 144 bytes an
  event. I expected the limit to matter more. The size comes from rare wallets, each of whose rows carries two hashes that nothing in its page shares.
- **It is larger than the 80 bytes that the prototype had.** That one copied only `to`, and kept block hashes and frequent addresses in global tables. Here every
  page stands alone, and every address topic is a key, so no setting has to name the wallets. A table of blocks would save about 30 bytes an entry, for
  50 more random reads.
- **No key for transaction hashes.** Each is unique, so the limit would not apply, and the copies would double. Those lookups still use the merged index, which
  [shard indexes](shard-indexes.md) have since replaced.
- **A run names objects, not blocks.** A record counts as covered only if the run lists its object's checksum. Reorgs, repairs, merges, restores and config changes
  need no code, and unfinalized segments can be included.
- **One kind of failure.** A missing run, a damaged page, a truncated key and a silent holder all return a gap, which the scan reads from the segments.
- **Holders return rows, not JSON.** Timestamps, transaction fields, the `finalized` label and the rows of other partitions are joined from the API server's snapshot.
  Rendering costs the same CPU on either side, the rows are smaller than their JSON, and a holder needs no ABI.
- **No shuffle.** Each holder reads every segment and keeps its sixth or so. With 12 holders that is 9 µs of CPU an event in all, against 1.2 on one node, and
  60 bytes an event of traffic to each holder. It grows with the number of holders, and a cluster of a hundred would want a shuffle.
- **Holders tell what they have.** API servers never compute the placement, so they need not agree on the membership, and old runs serve while new ones are built.
- **Two holders that take turns.** With one, a failure would send a twelfth of the lookups down a path that costs five times as much. With a preferred one, the other's copy
  would be cold, which is what refused 6% of the lookups in the [full-scale run](scans-on-holders.md#the-full-store).

## What failed

- The first scan never ended: after the segments had finished a gap's last block, the next search reported that block as a gap again.
- Runs return all columns, and segments return zeros for those that SQL skips. Where two partitions held one log, the merge took that for a contradiction and refused the
  query. Such a scan now skips no column. The random comparisons had not set `skipped_columns`.

The promise checker ran once with the minimum of 250,000 events removed: 57 faults, 77 reorgs, 100,001 answers and no violation. With the default minimum, its chains are too small to have runs on disk.

Not measured: 2 billion events, a real network, and a bucket.
