# An added source and a reorg above its batch aborted an export

**Found by** an independent tester (a model). During an export of one source, `apply` added another, and then the last two blocks were replaced. The connection was reset.

**Cause.** After a reorg the export pins its range again with a cursor. A cursor whose rows are the same under the new config moves to it, but the response has already named its config version.

**Fix.** An export keeps its config while that covers the range. If the config is no longer indexed that far, as after the removal of a source, the export is still aborted.

**Cost.** None.

**Test.** `test_export_continues_after_an_unrelated_config_change_and_a_reorg_above_it`.
