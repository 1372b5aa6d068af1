# SQL refused a checksummed address after a cast, `from_json` or `list_transform`

**Found by** an independent tester (a model), as a regression of [bug-sql-field-name-with-space.md](bug-sql-field-name-with-space.md).
`args::VARCHAR->>'sender' = '0xAb…'` got a 400 if any event had a `string` argument. So did fields behind `from_json`, `list_last` and `list_transform`.

**Cause.** Every cast and unlisted function erased a value's path, so the field could be the address or the string.

**Fix.** A conversion to or from text or JSON keeps the names in a path, but not the positions, which it can change. A list aggregate counts as
its aggregate function. `list_transform` has the origins of its lambda's body.

**Limit.** `json_each(args)` with `key = 'sender'`, and `contains(args::VARCHAR, …)`, are still refused: their value can be either kind, and only
the rows tell which. A lower-case constant works.

**Tests.** `test_constant_gets_the_case_of_a_field_that_keeps_its_name` and `test_string_in_a_converted_field_is_matched_or_refused`.
