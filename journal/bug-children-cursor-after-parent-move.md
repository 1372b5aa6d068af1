# A `/children` cursor went on after a factory had moved to another parent

**Found by** an independent tester (a model). An `apply` moved an address between two parents of one source, so its children's `parent_source` changed.

**Cause.** The stored creation logs were equal, so `narrow_change` dropped the change. If the parents swap all their addresses, the source's fingerprint stays, and there was no change to drop.

**Fix.** A new fingerprint of a parent that shares its creation event with another is a change, which no comparison of rows narrows.

**Cost.** After a change of such a parent, the cursor goes back to the source's first child.

**Test.** `test_children_cursor_gets_a_rollback_if_a_factory_moves_to_another_parent`.
