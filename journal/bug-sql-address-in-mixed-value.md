# SQL refused an address that was taken out of a mixed value

**Found by** an independent tester (a model). `(owner, name)[1] = '0xCk…'` and `json_object('o', owner, 'n', name)->>'o' = …` got a 400.

**Cause.** The tracer that decides a constant's case knew fields only by a literal name.

**Fix.** It follows positions, the keys of `json_object`, and keys that come from a column of constants. A computed key now stands for every field:
before, the constants within it were taken for the key, so a `string` argument behind it was compared in lower case and matched nothing.

**Limit.** Where a value can really be of both kinds, as in `owner || name` or after `UNPIVOT`, no single case is right and the 400 stays.

**Tests.** `test_address_that_is_taken_out_of_a_mixed_value_matches`, `test_string_behind_a_computed_key_is_matched_or_refused`.
