# Metadata as a commit log

## Problem

A rollback has to cut events, children and frontiers in one transaction, and must be no slower on a store
of 2 billion events than on a small one. API servers need the same view as the leader, from a snapshot.

## Options

| Option | For | Against |
|---|---|---|
| One etcd key per record | Readable with `etcdctl`; no checkpoints | etcd allows 128 operations a transaction by default, and a user's own etcd may keep that default. A 157-block reorg touches 314 head records; a late child near the start touches thousands. Readers need a gap-free watch, which SQLite lacks. |
| One manifest, replaced on each commit, as in Iceberg | Simplest reader | 8,000 records are about 2 MB, rewritten several times a second at the head. |
| **A log of mutations with checkpoints** | Each commit is one small put; the store needs only get-range and compare-and-swap; leader, standby and API servers share one fold | Needs checkpoints; the state is in memory in each reader |

The first two were rejected on these limits and not built.

## Consequences

- Confirmations of the head are entries of the same log, so the sequence number that fences writes also
  gives readers their clock-free age bound.
- Election is a compare-and-swap with local timers, not an etcd lease. Safety rests on the fence anyway, and
  it is written once for both stores.
- One coordinator leads all chains, not one each. Accounts share a rate budget across chains, which would
  otherwise need a protocol between leaders, and each worker needs only one connection. The cost: a leader's
  death pauses all chains for the failover time.

## A wrong first version

The first ancestor search for a reorg below the base took every record's last hash as evidence. A record that
a worker fetched across the reorg ends on the new branch and starts on the old one, so it matches and hides
the fork; matching is then not even monotonic. Now a record counts as evidence only after a later poll has
found the tip unchanged (`unverified_records`). The simulation in `tests/coordinator` reorganizes in the
middle of a record to cover this.
