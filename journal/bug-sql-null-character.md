# A string from a subquery was cut at U+0000

Found by an independent tester (a model). `WHERE name IN (SELECT name ...)` returned the rows of `alice` for a name that was padded with null bytes.

**Cause.** The subquery's values become constants, and DuckDB prints a syntax tree's constant only up to its first U+0000.

**Fix.** Such values are not inlined, and a query whose own text has the character is refused. DuckDB refuses the escaped spellings itself.

**Test.** `test_string_with_a_null_character_is_compared_whole`.
