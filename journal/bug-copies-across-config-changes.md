# A PostgreSQL copy kept wrong rows across config changes

**Found by** an independent tester (a model), twice.

- While an `apply` extended a source, the sink could not load that source's views, and after a `repair` they kept a wrong sum beside right events. A request without a cursor selected the pending config,
  as any query of a changed source does, while the event tables follow the active one. A view's `/changes` now reads the active config too.
- While the sink was down, a calls table or `transaction_fields` was removed, repaired and added again. The copy kept the wrong value for good. Discarding rows that no config uses publishes no change.
  A proposal made up for that only for transaction fields whose timeline still existed under the same key. It now voids every kind of derived row that returns after some of it was discarded,
  and only for the cursors of the earlier versions. The change of a calls table names its timeline, so that the source's event tables are not loaded again.

**Cost.** Such a sink loads those tables again.

**Tests.** `test_copy_of_a_view_has_the_active_config_while_its_source_changes`, `tests/query/test_table_changes.py`.
