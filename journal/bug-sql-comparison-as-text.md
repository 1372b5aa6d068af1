# SQL compared a time in a tuple as text, and dropped offsets in lambdas

**Found by** a review of the [fix for folded strings](bug-sql-folded-offset.md). `(block_timestamp, 1) = ('2024-03-02 02:00:00+02', 1)` was false for the equal time.
So were lists, structs, maps, `INTERSECT` and `EXCEPT`, and strings without an offset, such as `'2024-03-02'`. Separately,
`hour([cast_to_type(concat(x, '+02'), t) FOR x IN […]][1])` ignored the offset.

**Causes.** Only a bare string constant takes the other operand's type. Elsewhere it is a VARCHAR, and an equality or a set operation casts the other value to text.
A lambda that DuckDB folds was checked only if a constant of its call had a time of day.

**Fix.** An implicit cast to text in such a comparison is refused, for every type. Constants that are written as DuckDB prints them stay allowed, since
those queries were right. Comparisons of constants and all calls with a lambda are bound alone, where nothing folds them. A call that needs the query's columns is bound
in place, with its body marked.

**Cost.** A query with a lambda is bound up to twice more for each one. Computed strings in such comparisons need a cast, even if they were right. A lambda whose result must be
constant, such as a list of quantiles, is refused if it uses an alias.

**Not changed.** `UNION` of a value and a string gives a VARCHAR column, as the result's type shows. Queries label a row of totals that way.

**Wrong guesses.** The plan does not mark a cast as implicit, so its location has to be looked up in the query. Marking every lambda in place refused computed formats and `COLUMNS(lambda …)`.

**Tests.** `test_comparison_of_a_time_as_text_needs_a_cast` and the three tests after it in `tests/query/sql/test_exactness.py`.
