# `to_time=20231115` matched nothing

Found by an independent tester (a model). The text is both an ISO 8601 date and a Unix time in 1970, and was read as the latter.

**Fix.** Eight digits that form a date get a 400 that gives both spellings. Choosing the date would have been a guess: a test chain may start at time 0.

**Test.** The case `20231115` in `tests/api/test_events.py`.
