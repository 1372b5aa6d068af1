# Derived rows are kept until their replacement is saved

**Problem.** The timelines treated transaction fields and call results as a cache: any doubt deleted them, and they were fetched again. A full node keeps the state of 128 blocks,
so they could not be. Independent testers (models) lost saved results in five ways, and a design review found a sixth in wrong timestamps.

**Options.**

| | Outcome |
|---|---|
| Give each change a kind (logs, timestamps, one timeline), and delete only for logs | Needed, but not sufficient. A lost segment cannot be compared, a discarded child set covers all later blocks, and one changed block cuts a `first_event` table through the head. All three are changes of logs in which nearly every row is still right |
| A digest of each source's logs in each record | Rejected unbuilt. It costs time on the backfill path, existing records lack it, and it cannot say which block differs |
| A checksum of its inputs in each derived row | Chosen. A call depends only on its block hash and key, and a transaction's fields on the block hash and transaction hash |

**Rules.**

1. Publishing a change deletes nothing. Only a reorg above the base deletes the rows of a timeline in use. A deeper one goes back to the nearest stored hash, which may lie far below the fork, so it retires them.
2. An entry that may change logs *retires* their rows, to a timeline that no query reads. The runner copies those whose checksum matches, and fetches the others. The mutation that saves a block deletes its retired rows.
3. A timeline that no config uses keeps a block until every timeline that can copy from it has that block (`metastore/derived_retention.py`). `Prune` is built from this rule, and `DiscardDerivedRows` has it as its precondition.

The checksum also replaces the test of whether one timeline's parts contain the other's, which had refused every narrowed source.

**Rows of format 4** have no checksum, and are copied by position. A call is copied unless a comparison has found another block hash. A transaction also needs parts that are those of the old timeline
or copies of them, and a block in which no transaction was replaced. For a lost segment, and for calls of a source that was fetched again, that is an assumption: it fails only if the stored logs were
of an abandoned branch or had a wrong transaction hash, and nothing has noticed. My first version refused any row in a changed block. An independent tester (a model) showed that a corrected `Sync` log
then made the calls of the same block's `Swap` unreadable in an upgraded store.

**Checksums for those rows.** They still became unreadable after a deep reorg, a changed transaction hash in their block, or a lost segment that returned with other logs.

| Option | Outcome |
|---|---|
| Trust the position on the same branch | Rejected. The change in a lost segment may be just a wrong index or hash, and the row would then be another transaction's |
| Compute the checksums before the commit of a change | Rejected. A lost segment has no logs left to read, and a rollback must not wait |
| Rewrite the old pages in the background | Chosen. No value changes, so nothing is published and no call is made |

No metadata tell a page's format, so each timeline's pages are read once, and one key holds the position. For a page without checksums the leader scans its logs, a quarter of the time.
The replaced pages stay on disk until the garbage collection, and the next backup copies the new ones. A change that comes before a page's turn is handled as before.

**An operator's `repair`** still deletes the rows of earlier configs in its range, or a later config would copy the values that the operator doubts. It no longer does if a timeline in use could not be fetched again there.
Keeping them always needs a stored mark that makes a returning table prefer the provider, which is a new format. Keeping them unmarked would trade this loss for a wrong answer.

**A wrong guess.** I first matched a transaction's row only by its index, so a repair from an endpoint that numbers transactions differently needed all of them again. Retired rows are now also found by checksum alone.
Other timelines are not: with 32 bits, a billion new transactions in blocks of 100 would give about 20 false matches.

**Cost.** For a synthetic page of 16,384 rows, a transaction takes 20.8 bytes instead of 16.8, and a call 18.7 instead of 16.7. Encoding takes 6.6 and 7.6 ms instead of 6.3 and 6.5, and the checksums 0.4 ms.
A page of 16 rows grows by about 260 bytes. A repair of logs rewrites a `first_event` table from the changed block on, and its queries wait for that. The store format rises to 5.

**Test.** `tests/coordinator/test_derived_retention.py` runs seeded sequences of applies, prunes, repairs, lost segments, invalidations, restores and collections over the real driver, pages and preconditions.
Its provider refuses every saved value below its last 128 blocks, and each row is compared with that provider. All 12 seeds fail at 899a58e6.
