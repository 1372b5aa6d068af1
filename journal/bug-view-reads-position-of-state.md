# A view with `#2` had a partial aggregate in that column

**Found by** an independent tester (a model). 0.2.0 has it too.

**Symptom.** `SELECT address, #2, count(*) FROM (SELECT address, fee ...) GROUP BY ALL` had row counts in place of fees, with HTTP 200.

**Cause.** A group's state keeps only the source columns that are named, so the position meant another column when states were merged.

**Fix.** Positions become names before the query is split.

The tester also found that `COLUMNS('(.*_id)') AS "x_\1"` over a subquery was newly refused: the pattern had been replaced by a list, to hide the
internal row id, and a list has no groups. Such an item is now expanded into one item for each column, with the aliases that DuckDB gives.

**Tests.** `test_generated_view_with_positional_references_equals_its_sql` and `test_view_equals_its_sql`.
