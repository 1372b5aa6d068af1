# Cursors of `/children` were wrong across an `apply`

**Found by** an independent tester (a model). The third symptom was found by reading.

**Symptoms and causes.**

- Pages repeated or skipped children of one log. A position holds the index of its source, which an `apply` can shift.
- A filtered cursor missed that another creation had become the first. Only the logs within its filter were compared.
- A rule with another `parameter` caused no rollback, since its creation logs are the same.

**Fix.** A position is translated by source name. If the sources are reordered, the remaining pages use the old config, or the cursor goes back one
block. The comparison reads all creation logs of the source, and includes the rule's path.

**Cost.** A cursor with a `parent` filter is rolled back when another factory of its source is added or removed.

**Tests.** The two tests of children in `tests/end_to_end/test_refetched_rows.py`
