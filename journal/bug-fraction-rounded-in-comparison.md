# Exact arithmetic rounded in comparisons and casts that the rewriter did not know

**Found by** an independent tester (a model). `amount * 0.997 > $minimum` with the value as a JSON string gave 0 rows of 30,
and `(amount * 0.997)::INT8` was wrong in 59 of 60 rows. `IN $list`, `ALL` and tuples rounded too. Probes for the fix added
`nullif`, and `HAVING first(a) / 1e18 > 1` beside the same expression in the select list.

**Cause.** Arithmetic with a fraction is allowed to be a `DOUBLE`, so the plan check accepted it everywhere. Only the
rewriter made it exact, for the forms of syntax and the type names in its lists. Whatever they lacked was rounded without notice.

**Fix.** See [the design](exactness-by-bound-types.md). The plan check refuses the rounding whatever its syntax, and the
rewriter covers the ordinary forms. Type names and aggregates come from DuckDB's catalog.

**Cost.** None that shows in the CPU time of a small query: 30 to 38 ms with a rewritten comparison, against 33 to 52 ms before (three alternating
runs on a busy machine). Comparisons that were rounded now cost a multiplication in each row. Comparisons of lists or structs of such fractions, and one with a constant like `1e-7` that comes
out of a subquery, are now refused.

**Test.** `tests/query/sql/test_exact_grammar.py`, whose bounds lie on or one digit beside the value of a row. The earlier
test against PostgreSQL drew its bounds independently of the rows, so a rounded comparison nearly always gave the same answer.
