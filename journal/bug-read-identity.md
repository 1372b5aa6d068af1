# Transaction fields were missing from what a read depends on

**Found by** an independent tester (a model), in three forms, each after an `apply` that changed only `transaction_fields`:

- A view over `events` kept its nulls for good when a second source gained a field that the first had.
- A cursor with `transaction.from` had 20 of a source's 80 events, with no rollback. Without that filter, the pages of one range changed their members midway.
- SQL over two chains gave a null sum for the chain that was still fetching the field.

**Cause.** The fields are no part of a fingerprint, so that no log is fetched again. Everything that compares two configs compared fingerprints and names, and a view's
digest had only the union of the fields.

**Fix.** `config_changes.map_source_fields` is the one statement of which source has which field. Each kind of read takes the part that it depends on:

| Read | Depends on | After a change |
|---|---|---|
| The pages of a range, an export | All fields of its sources | The old config answers, or 409 |
| A cursor or stream that follows the chain, an anchor | `from`, if it can filter by it | A rollback to the source's start |
| A view over `events` | Each source's fields, in its digest | New layers, and a 409 for its copies. So the layers and copies of 0.2.0 are not used again |
| A table over several chains | The fields that a scan reads | 503 until all chains have switched |

**What failed.** Publishing every change of fields in the feed was simplest, but it counts as a rollback and voids every anchor, although no event has changed. Only a change of `from` is published.
Refusing a whole union, as for changed events, would refuse `count(*)` for as long as a history takes to fetch. The API process does not see which columns a query names, and the chain that lacks
a column is never asked for it. So that chain's table gets the column in its schema, and the scan is refused.

**Cost.** Every view is computed once more after the upgrade, and its cursors get a 409, so its PostgreSQL table is loaded again. At first only the digests of views over `events` changed,
but this release also corrects the rows of other views, and a cursor does not tell whether its rows were right. All cursors of events are unchanged.
A cursor that had already crossed such an `apply` under 0.2.0 can't be recognized.

**Test.** `tests/end_to_end/test_read_identity.py` changes each config key in turn under ten reads, and fails if a key is added to the schema but not to its table.
