# A source that returned with other rows caused no rollback

**Found by** four independent testers (models).

**Symptom.** A source, an event or a pending config was removed, then repaired or pruned, and added again. Idle cursors and sinks
kept their old rows, and a new stream could get them from a cached read.

**Cause.** The config's version was the same again, and a prune publishes nothing.

**Fix.** A proposal publishes changes that name the retained versions which they concern: for each returning part from its first
missing block, and for a returning version that is divided differently. If the version may have been forgotten, by a restore or after 16
others, all of its rows count as changed.

Publishing from the prune was rejected: it would roll back consumers although the source may never return. A reorg that has to drop a
lost record now publishes the rows below its ancestor, which was the same mistake. So was the API's child set, which joined the
children of all divisions of a source (found by reading; `tests/storage/test_child_index.py`).

**Cost.** Such a proposal raises `branch_epoch`.

**Tests.** `test_source_that_returns_after_a_repair` in `tests/end_to_end/test_refetched_rows.py`, `tests/query/test_consumer_simulation.py`
