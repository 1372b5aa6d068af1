# A log that fits two layouts matched filters and announced false children

**Found by** an independent tester (a model), by reading, and shown by another. Such a log has `args: null`, but a filter decoded it with the first layout.
Discovery decoded it with both, so a pool's creator became a child too.

**Fix.** Such a log passes no `args` filter.

A config is refused if two such layouts of a creation event have the child in different positions.

Announcing no child was rejected. The events of real children would be missing, and the corrected config would copy the incomplete rows, since it selects a subset of the old one's logs.

**Cost.** A deployment with such a config starts only after its file is corrected.

**Test.** `tests/query/test_ambiguous_logs.py`.
