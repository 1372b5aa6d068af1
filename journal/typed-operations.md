# Typed operations and repair

## Problem

At 182fc0e only the workers' records were validated. Eight other sites wrote mutations directly, and those were the ones
that destroy data. With default settings:

- A lost segment of 414 rows was replaced by the 271 that the provider still returned.
- One missed child rolled back every source from its block on.
- `repair` fetched only `EVENTS` records. It exited 0 with an omitted child still missing, or a false one still present.
- A repair of unfinalized blocks was a rollback, and a repaired record lost the sources of the other definition. Both
  lowered the watermark.

## Operations

Operations are not stored. They carry evidence (the frontier, the branch epoch, a comparison) and expand to the mutations
that the log already had, so format 1 logs replay unchanged. Storing them would have kept the evidence for ever, and made
every replica repeat checks that may change between releases.

The head commits headers, children and events in one entry, so a precondition must see the operations before it. Copying
the state per entry costs time in proportion to the records. `PendingEntry` is an overlay instead: added hashes, added
coverage and removed ids. Operations whose effects it can't show get an entry of their own.

## A wrong child set

| Option | Result |
|---|---|
| Roll back all sources (182fc0e) | Fetches unrelated sources again |
| Repair the dependent records in place | The watermark stays, but answers are known to be incomplete meanwhile, and the list of suspect records would have to be durable |
| Discard whole records of the dependent sources | Needs no I/O, but drops up to a segment of right rows, and consumers would be told a block that is too low |
| **Discard from the block on, and keep a prefix** | One object read per straddling record, to count its rows. The prefix shares the object until compaction rewrites it |

A late child and a repair that finds other children take the same path.

## Tracking a request

The first version tracked record ids, as 182fc0e did, which needs a transfer rule for every operation that creates an id.
Blocks per source need none. The second added the blocks that were leased when the request came; a paused worker's commit
escapes that. A request now covers its whole range and fetches what is committed there later once more.

## Did a row change?

The worker compares both records. A lost object can't be compared, and its checksum doesn't help: row groups end where
responses did, so equal rows give different bytes. Records therefore carry a digest of their columns. A lost record without
one counts as changed.

The promise checker then found that a URL which served another network for 0.2 s during a repair replaced four right creation
logs. Checking the changed rows' block hashes would miss a fault that only omits logs. So a change is committed only when a
second fetch, at least a second later, has the same digest. An unchanged record is still fetched once.

## What the simulation found

It now issues all eight operations, and after each entry compares the coverage that was lost with what the operation had to
drop. In seed 744, a reorg below finality dropped a whole `CHILDREN` record that straddled the ancestor, while the events that
it had filtered stayed. Discovery then found another child, and nothing compared the two. Reorgs now keep prefixes too.

## Narrowing a source

Three ways to remove an event without a fetch: filter at query time, which every reader and count would have to know; divide
sources differently, which changes the replay of stored logs; or copy the rows into a new part. Copying is an ordinary
`Append`, and leaves the old part to `prune`. Unfinalized blocks are still fetched: a copy always lags the head, so the new
config might never catch up.

## Pruning

The collector's two-hour delay would make `prune --wait` useless, so a prune closes the current generation and waits only for
the SQL timeout.
