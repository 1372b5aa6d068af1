# SQL read a time with a space before its offset as null

**Found by** an independent tester (a model), as a regression of [bug-sql-computed-time-offset.md](bug-sql-computed-time-offset.md). With `s` as
`'2024-03-02 00:00:00 +0000'`, `block_timestamp >= TRY_CAST(s AS TIMESTAMP)` counted 0 rows instead of 539 once the query also cast a computed string.
`block_timestamp = (SELECT s FROM p)` was refused.

**Cause.** One computed string sends all casts of a query through TIMESTAMPTZ, whose parser rejects that space. Only constants had it removed.
A scalar subquery counted as computed, because its plan has a call of `error` for a second row.

**Fix.** A value that does not parse is parsed again without the space, by the expression that constants use. `error` counts as having no value.
Within a list or a struct the space stays, so that cast is strict even under `TRY_CAST`: it fails instead of giving null.

**Cost.** `TRY_CAST` of a list or struct with a computed, unreadable time is an error. A query that casts a million computed strings takes 0.63 to 0.64 s
instead of 0.52 to 0.55 s (three runs each).

**Wrong guesses.** A macro with one overload for VARCHAR and one for other types is ambiguous for aggregates, `unnest` and aliases. A lambda binds
its operand once, but the value list of `PIVOT` allows none, so the constant operand is repeated there.

**Tests.** `test_time_beside_a_computed_one_keeps_an_offset_that_follows_a_space` and the three tests after it in `tests/query/sql/test_exactness.py`,
and `test_constants_keep_their_case_and_offset` on real processes.
