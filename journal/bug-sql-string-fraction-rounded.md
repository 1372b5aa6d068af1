# `amount > '1.5'` compared with 2

**Found by** an independent tester (a model).

**Cause.** DuckDB rounds in its cast from a string to a `BIGNUM`, and the plan check took that cast for exact.

**Fix.** A string constant with a fraction that reaches such a cast is refused. An explicit cast of a computed string still rounds, as it does for other integers.

**Test.** `test_inexact_expression_is_refused`.
