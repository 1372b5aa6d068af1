# A view lost a grouping column

**Found by** an independent tester (a model): `SELECT count(*) AS swaps, swaps.address FROM Pool_Swap AS swaps GROUP BY ALL` had 1 row of 3.

**Cause.** The planner resolved names itself, to find the items that depend on an aggregate, and took any part of a name for an
alias. The parameter of a lambda had the same effect. `GROUP BY a.tick, b.tick` lost a column too, since only the last part of a name was compared.

**Fix.** The grouping columns are read from the bound plan: each group of its aggregation must be a column of the view. The name resolution is deleted.

That left the tester's second case wrong: `max(info.price) AS price, info.price // 10`. The fragments had the same mistake with the last part of a name,
and replaced that key by a count, in plain distributed queries too. The new test had missed it, since a layer of one event has one group; it now also builds each view whole.

The same tester found `SELECT max(block_number)` refused as a view. The planner took the first split of a query, which for that one reads a single row
and has no merge. It now asks for the split into groups.

**Cost.** None. The plan is the one that the exactness check has bound.

**Test.** `test_view_equals_its_sql` in `tests/query/views/test_single_blocks.py`.
