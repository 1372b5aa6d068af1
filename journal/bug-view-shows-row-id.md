# A view without groups showed its internal row id

**Found by** an independent tester (a model): `to_json(swap)` of a subquery had the member `_chainfill_row_id`, and after `COLUMNS('.*')` a column got the id as its value.

**Cause.** Each subquery gets the id as a further column, and only a plain `*` in the select list excluded it.

**Fix.** Before the id is added, a whole row becomes a struct of its bound columns, and a pattern that matches the id becomes the list of its
bound columns. A plan that still has the id in a struct is refused. Refusing all patterns would have been shorter, but would have stopped configs whose views were right.

**Cost.** One more binding for each such reference, when the view is planned.

**Test.** `test_view_equals_its_sql` in `tests/query/views/test_single_blocks.py`.
