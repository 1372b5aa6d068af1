# A pending config that removed an event stopped a loading sink

**Found by** an independent tester (a model). `/changes` listed the active config's table, but its anchored export got 400 until the switch.

**Cause.** Filters were checked against the pending config before the anchor or the cursor chose the active one.

**Fix.** A request with an anchor, or a cursor whose filters the pending config cannot answer, tries the active config first. A tester found that the first fix missed cursors of older configs. No cost.

**Test.** `test_anchor_and_cursor_keep_an_event_that_the_pending_config_removes`.
