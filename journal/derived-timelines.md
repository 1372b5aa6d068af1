# Timelines for transaction fields and contract calls

Both are rows that a provider returns for logs that are already stored. They must never hold the watermark back, and never be joined to
logs that a reorg, a repair or a config change has replaced.

## Where the rows live

| Option | Verdict |
|---|---|
| Columns of the segments | Adding a field would rewrite every segment, and a missing receipt would hold the watermark back |
| A third `RecordKind` | Not built. Many loops go over all kinds (the watermark, assurance, repair, compaction, the scheduler), and all take a record's blob for logs |
| Pages beside the records, as timestamps have | Chosen. Replication, scrubbing, backup and garbage collection follow the object catalog and not the records, so a reference count gives all four |

Timestamps keep their own timeline: their pages are aligned, and a rule can derive them.

## Staleness

A hash in each row would detect a stale join, but 4 bytes are a sixth of the target of 25. Instead the fold that publishes a change also cuts
the timelines, and a commit names the feed position at which its logs were read. A cut page keeps its blob, so a repair of one block costs one block.
The key covers the parts of the sources, since a definition that is applied again may have been fetched again.

A chain has one transaction timeline. One for each source would fetch a transaction once for every source in it. The price is that any change of
the fields gives a new key. The new timeline copies from the old one, and the config switch waits for it. The first version switched at once,
which refused reads of unchanged sources until the copy had ended.

A row's key is its block and transaction index. That alone is wrong where a system log has the index of a real transaction, so a `log_index`
column, which is nearly always 0, marks each further hash.

## Calls

`benchmarks/transaction_fields.py`, 88,654 transactions in 20,000 blocks, as a multiple of the least weight. The polls of the head are included.

| Version | `from` alone | With gas | All five |
|---|---|---|---|
| Every batch may be hedged | 1.195 | 1.038 | 1.027 |
| No hedge for the history | 1.004 | 1.003 | 1.002 |

A wrong guess: that a null result means that a method does not work. Behind a URL with lagging backends, each null turned one call for a block into one for
each transaction: 44,705 calls, where a healthy endpoint needed about 13,000. A block's call now has four attempts.
Those attempts made a stall on pruned receipts cost 12,423 calls in 20 s, so a retry first asks for one transaction.

## Size

Pages are Parquet with dictionaries, and with split byte streams for integers, which saved 2.1 bytes on real receipts.

| Data | Bytes for `from`, `to` and gas |
|---|---|
| The simulator: 46% distinct senders, constant gas | 15.3 |
| Random rows: 32,768 with 40% distinct senders, varied gas and prices | 20.1 |
| 816 real transactions of six unrelated blocks on three chains: 80% distinct senders | 36.2 |

A new address costs its 20 bytes and 2 in the filter, so the target holds only where senders repeat within a page. No long real history was available.

Large pages are the reason for that repetition, and they cost lookups: decoding 32,768 rows takes 5 ms. Smaller row groups would be cheaper to read, and
would lose most of the repetition. They were not built. A page of events instead ends after 256 pages of transactions.
