# An `args` filter matched a log without arguments

**Found by** an independent tester (a model), by reading. A log that fits two layouts has `args: null`, but a filter decoded it with the first one.

**Fix.** Such a log passes no `args` filter.

Discovery still decodes it with the layouts that the factory selects. Announcing nothing would lose the events of real children, so the documentation was corrected instead.

**Test.** `tests/query/test_ambiguous_logs.py`.
