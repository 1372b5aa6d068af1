# An added source and a reorg above its batch aborted an export

**Found by** an independent tester (a model). During an export of one source, `apply` added another, and then the last two blocks were replaced. The connection was reset.

**Cause.** After a reorg the export pins its range again with a cursor. A cursor whose rows are the same under the new config moves to it, but the response has already named its config version.

**Fix.** An export keeps its config while that covers the range. A second tester showed that an anchored export still moved to the active config. It now only checks its anchor against that.

**A removed source.** After the removal of another source or address, the export's config is no longer indexed above the reorg. A new encoder within one file
seemed necessary, but is not: if the change feed shows no change for the export's filter and range, it reads the new config's parts under its own names and source order.
The first version still aborted an export of all remaining sources, because their scope was "any source". An export whose own events are removed is aborted.

**Cost.** None.

**Test.** `test_export_continues_after_an_unrelated_config_change_and_a_reorg_above_it`.
