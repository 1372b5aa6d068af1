# SQL ignored the offset of a constant in `PIVOT`, or beside a label with the same text

**Found by** an independent tester (a model). `PIVOT … FOR hour IN ('2024-03-02 02:00:00+02')` counted 0 rows instead of 11. An uncast constant in a
folded expression was refused, but counted 521 instead of 539 once the query also selected that text.

**Cause.** DuckDB compares a pivot's column and values as text. The check for folded constants skipped every text that occurred anywhere in the plan.

**Fix.** Both are refused. The check skips only a constant whose conversion the plan shows at its location. A pivot with such a value must also
bind with its column as the argument of `lower`, so that column is text.

**Cost.** A query with such constants is bound up to twice more.

Both checks were incomplete, and have been replaced: see the fixes for [pivots](bug-sql-pivot-value-matches-nothing.md) and [folded strings](bug-sql-folded-offset.md).

**Wrong guess.** The pivot seemed to cast its values to the column's type, which would have dropped the offset. Its plan casts the column to VARCHAR.

**Tests.** `test_pivot_value_with_an_offset_needs_a_cast_unless_it_is_text` and `test_folded_time_constant_is_refused_beside_a_label_with_its_text`.
