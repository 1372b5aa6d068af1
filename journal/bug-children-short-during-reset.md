# `/children` skipped children during a prune or repair of another source

Found by an independent tester (a model). About 1 response in 300 had HTTP 200 and no children.

**Cause.** The lister checked the process's shared `ChildIndex` once and used it after several awaits. Meanwhile a request
with a newer snapshot had truncated it.

**Fix.** `load_children` loads and checks the index directly before each use. `eth_getLogs` had the same mistake in its
coverage check, where it would have given -32602, and uses the same function. The event counter already checked before each use.

**Cost.** Such a request gets 503.

**Test.** `test_page_is_refused_if_the_children_are_reset_while_it_is_read`.
