# SQL cut the nanoseconds of a time constant with an offset

**Found by** a query of an independent tester (a model). `'2024-03-02 00:00:00.123456789+02'::TIMESTAMP_NS` ended in `.123456`.

**Cause.** Constants were converted to UTC through TIMESTAMPTZ, which has microseconds.

**Fix.** They go through TIMESTAMPTZ_NS, and through TIMESTAMPTZ only outside its range of years.

**Cost.** Each string constant of a query is parsed up to four times instead of twice.

**Test.** `test_time_keeps_its_nanoseconds` in `tests/query/sql/test_exactness.py`.
