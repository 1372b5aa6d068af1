# `amount / 1e18` beside a computed DOUBLE was refused, and a view with it stopped `run`

**Found by** an independent tester (a model), who ran the same queries on 0.2.0 and on the new check of exactness.

**Symptom.** A 400 for `amount / 1e18 > rate` with `fee / 1e6 AS rate`, for a threshold `1e3` from `WITH`, `VALUES` or `CASE`, for
`(amount / 1e18)::REAL > 0.5`, and for a field of a struct with such a fraction. A view with one of them, which 0.2.0 served, failed the config.

**Cause.** The check refused a `DOUBLE` operand whenever it could have been exact, and the rewriter had no form for any of those.
The differential tests compared only with direct constants.

| Option | Result |
|---|---|
| Round beside every `DOUBLE`, as 0.2.0 does | `amount / 1e18 > (SELECT 1e0)` misses the rows of 10^18 + 1 |
| Change the constants to integers or decimals where they are written | Changes the type of their column for its other uses: `fee * scale` would overflow |
| Cast the operand's text to `DECIMAL(38, s)` | A bucket's bound such as `1e99` does not fit |
| **Read the constant back from the `DOUBLE`, at the comparison** | Chosen. `%.14e` restores any constant of up to 15 digits |

**Fix.** `constant_doubles` decides for both the check and the rewriter whether all values of a `DOUBLE` are such constants. Any other
`DOUBLE` makes the comparison one of `DOUBLE`s, as sql.md says. Tuples are checked field by field, `REAL` counts as `DOUBLE` does, and
reading a field or a length is no exact use. In a recursive query the lineage has only the first iteration, so nothing counts as constant there.

**What went wrong on the way.** The generated test showed that `1e42` in a `CASE` with a fraction became a `BIGNUM` and was refused.
An explicit cast behind an alias has the location of the reference, so it looked implicit.
The next tester found two wrong answers in the first fix. `1 - 9995e-4` counted as a constant although its `DOUBLE` has other digits, so only an
expression with a single constant counts now. And `1e3` became the integer 1000 in `coalesce('1.5', 1e3)`, which rounded the string, so a constant beside such a string keeps its type.

**Cost.** Text formatting for each value of such an operand, and one more parse in a query whose arithmetic is rewritten.
Over 1,000,000 rows, in CPU time and 3 runs on a busy machine: a `CASE` of `5e-1` and `1e-3` takes 1.10 to 1.16 s, against 0.80 to 0.88 s with decimals.
A threshold from a subquery takes 8 to 9 ms against 5 ms for a direct one, after the first run.

**Still refused,** although 0.2.0 rounded and answered: the fraction as a boolean, beside a text column, searched in a computed list, or in `list_count` and `list_unique`.

**Tests.** `test_generated_comparisons_with_a_double_operand_are_answered`, the lists in tests/query/sql/test_exact_grammar.py, and `test_view_equals_its_sql`.
