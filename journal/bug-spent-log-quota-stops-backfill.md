# A spent quota for `eth_getLogs` stopped a backfill beside a healthy endpoint

**Found by** an independent tester (a model).

**Symptom.** One of two endpoints begins to answer every `eth_getLogs` with HTTP 429. The watermark stood still for the 130 s of the run.

**Cause.** A refusal counted against an endpoint's health only after 8 s without any success, and its polls kept succeeding. So the tests of its earlier responses and its recheck were awaited for good.

**Fix.** Once its log queries have only been refused for 8 s, they count like hanging ones, which only a successful query ends. The pool then [ends those tests](bug-hanging-endpoint-holds-its-test.md), and the level stops waiting for its recheck. The rows take 37 and 32 virtual seconds.

**Tests.** The rows `recovery/quota_for_logs_is_spent_*`.
