# SQL lowered a constant that met a `string` in a field named "x y"

**Found by** an independent tester (a model). With `s` as `{'x y': memo}`, `s."x y" = '0xAb…'` matched no row, with HTTP 200.

**Cause.** The tracer that decides a constant's case split every key into identifiers, here `x` and `y`. They matched no field, and a
constant that meets no column is lowered. A review found the same result wherever the tracer's path for a value was out of date: after a cast of
a tuple to a struct, `struct_insert`, `map_entries`, `json_each`, or `json_object` with a computed key.

**Fix.** A path is used only while it is known. A struct's key is one whole name, and a JSON key is parsed as a JSONPath, a pointer or a name.
A key that does not parse, an unnamed field, and every function outside a list erase the path. The value can then be any of its fields.

**Cost.** A field of a value that has both an address and a `string`, and that went through an unlisted function, gets a 400 if it is
compared with a mixed-case constant. Some of these were answered correctly before. A lower-case constant is never refused.

**Tests.** `test_constant_gets_the_case_of_a_field_with_any_name`, `test_constant_gets_the_case_of_a_field_that_has_moved`, and
`test_constants_keep_their_case_and_offset` on real processes.
