# SQL dropped a time's offset that follows a space

**Found by** an independent tester (a model). `block_timestamp >= '2024-03-02 18:00:00 +0900'` gave 101 rows instead of 219, with HTTP 200.
` CEST` and ` PDT` were read as UTC too.

**Cause.** DuckDB's cast to TIMESTAMP ignores whatever follows a space, and its cast to TIMESTAMPTZ fails on it unless it is a known zone
name. The conversion took that failure for "no offset".

**Fix.** An offset after a space is converted. Any other text that casts to TIMESTAMP but not to TIMESTAMPTZ is refused where it is used as
a time, which also covers `06:00:00 PM`. It stays valid as text.

**Cost.** None.

**Tests.** `test_time_constant_keeps_an_offset_that_follows_a_space` and
`test_time_constant_with_an_unknown_zone_is_refused_unless_it_is_text` in `tests/query/sql/test_exactness.py`.
