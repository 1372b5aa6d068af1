# Counting events after a config change

## Problem

`event_count` is the sum of the records' row counts, unless two records hold the same log. To find those, each API
process decoded every pair of overlapping records whose sources had a topic in common, after each start. Once a factory
could gain an address, that applied to every pool event.

## Measurement

`--profile dense --scale 2 --seed 5`, in a local directory, on a busy 32-core machine. First one factory (12.9 million
events), then two more addresses (20.1 million, none twice), then a `"*"` source for `Sync` (21.8 million, 6.4 million
of them stored twice). Both versions gave the same counts. The figures are CPU time and bytes read.

| Method | No log twice | 6.4 million twice | Next process, or a restart |
|---|---|---|---|
| Compare the keys of both layers | 6.9 s, 2.4 GB | 15.9-16.2 s, 5.2 GB | The same again |
| Skip parts without a common contract | 0.01 s, nothing | | |
| Read only the smaller layer, and apply the other's match rule to it | | 2.3-3.3 s, 1.0 GB | |
| Keep each record's result in the node's cache directory | | | 0.01 s, nothing |

Keeping the total per layer cut the cost of each new snapshot from 0.5-0.8 ms to 0.03-0.05 ms with 153 records. It no longer
visits each record.

Not built: the workers could mark copies as they write, but two parts that were never in one definition would still need
this path.

## Who counts

**What we had wrong:** that each API process could count on demand, and answer null meanwhile. The promise checker found
three such statuses in a row. Each had run into the 2 s timeout of its count, after a config change and under faults. A config change
is not even needed: a rollback below finality can leave the watermark inside a record.

| Option | Verdict |
|---|---|
| Refuse the status until the count is there | An operator loses the status just when the object store is down. |
| Commit the count with every entry that moves the watermark | A rollback would wait for the object store. |
| A correction for each record | Each merge needs a new one, and the count is unknown until then. |
| The leader commits the duplicates by block range, and the status's watermark is the last block that can be counted | Chosen. |

Duplicates by block range survive merges, and those of unfinalized blocks are kept by block, so an ordinary reorg reads nothing.
A pending config is activated only once it is counted. Rows are read once for the cluster instead of once for each node, and a chain
whose layers don't overlap commits nothing. Queries don't wait for a count.

## Out of the commit log again

That choice tied the status's watermark to a decoration. Duplicates were kept for wide block ranges, so a repair of 3,000 blocks
after a config change voided a range that began at block 0, and the watermark fell to null until the leader had counted again.

The API counts on demand again, but caches a result for each record, keyed by the records that it overlaps, in the node's cache
directory. A repair or a merge costs only a read of the records that it touches, and no rule has to say what a commit
invalidates. The price: `event_count` is null while a node that has never counted those records needs over 2 s, or has no
object store.
