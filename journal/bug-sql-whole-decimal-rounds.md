# SQL rounded the sum of a BIGNUM and a DECIMAL without a fraction

**Found by** an independent tester (a model). `a + 1::DECIMAL(38, 0)` was a DOUBLE.

**Cause.** Every DECIMAL counted as a fraction, with which the docs allow rounding.

**Fix.** One with scale 0 counts as an integer, so the query is refused. A cast to `HUGEINT` makes it exact.

**Test.** `test_inexact_expression_is_refused`.
