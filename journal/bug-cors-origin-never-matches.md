# An origin with a trailing slash never matched

Found by an independent tester (a model). `cors_origins = ["https://app.example/"]` loaded, and allowed nothing.

**Cause.** The values were compared with the `Origin` header as written.

**Fix.** The loader converts each to the form that browsers send. A value that can never match is a config error.

**Tests.** `tests/api/test_cors.py`.
