# `prune` after `apply --wait` deleted call results that the config needed

**Found by** an independent tester (a model). An `apply` added an event to a source, and `prune --yes` followed at once. On a full node, the source's table then answered 503 for good.

**Cause.** The changed source gave the table a new timeline, which copies the old one. The switch waited only for transaction fields, and every `Prune`, even that of an automatic repair, dropped all timelines outside the config.

**Fix.** A block is deleted only once its successors have it, and only by an operator's `prune`, which reports what it keeps ([design and cost](retaining-derived-rows.md)).
The switch also waits for the tables that it keeps, so it comes later by the time of their copy. That wait alone would not do: a stalled table does not hold the switch back.

**Tests.** `test_prune_keeps_the_rows_that_a_stalled_timeline_has_yet_to_copy` and `test_switch_waits_for_the_copy_of_a_table` in `tests/coordinator/test_derived_retention.py`.
