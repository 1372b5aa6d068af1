# Rewritten SQL constants matched no rows

Found by an independent tester (a model). A mixed-case address was lowered although it was compared with a `string` argument through `trim`, `->>`,
`ANY` or `VALUES`. It was not lowered for an address column if another table had a `string` of that name. A time constant in a CTE lost its offset.

**Cause.** The case was decided from bare column names in the syntax tree, and the search for time constants ended at a column reference.

**Fix.** `PlanLineage` resolves each reference of the bound plan to the expressions and table columns behind it. A constant gets the case of
the values that it meets, and the query is refused if they need both. A time constant is followed through columns, and refused if such a
column is also used as text.

More name rules in the syntax tree were rejected, since they would repeat DuckDB's binder. The plan's references are positions, so the
lineage depends on each operator's column layout, which the pinned minor version and the tests hold fixed. Constants in lambdas and folded ones have no location, and are matched by text.

An independent tester (a model) broke the first version. It took every function for a comparison and a struct for one value, so it refused `a || name` and
`(address, name) = (...)`. Now only different operands meet, structs field by field, and concatenation decides only where nothing is compared. It also lost offsets
through scalar subqueries and unlisted functions. A constant that reaches a cast on a path that is not converted is now refused.
A second tester found more needless refusals. `UNION ALL` and lambdas are fixed; an address that is taken out of a value that also has a `string`, by position or
through JSON, is still refused (`test_address_that_is_taken_out_of_a_mixed_value_matches`).

**Cost.** `contains(args, '0xAb...')` is refused on a chain with `string` arguments, since it needs both cases. A query with a mixed-case constant is bound once more. `args->>'name'` is refused if `name` has both kinds of type on the chain.

**Tests.** `test_constant_gets_the_case_of_the_column_that_it_meets`, `test_address_and_string_of_one_name_are_told_apart_or_refused`,
`test_time_constant_keeps_its_offset_through_a_column`.
