# `apply` fetched rows again and told no consumer

**Found by** an independent tester (a model).

**Symptom.** An edit of one factory made a child source be fetched again from its start. An event that the provider had omitted
the first time reached the API, but no cursor and no sink.

**Cause.** The changed blocks were derived from the two definitions alone, as if a provider always gave the same answer.

**Fix.** Rows that both definitions match, but read from different parts, count as changed (`refetched_rows.py`). A cursor
compares them, now by content and not only by position, and continues if they are equal. The log records which parts were copied from which
(`copy_origins.py`), and a copy is no change up to its first fetched block.

The first design had no origins. Removing one event would then have reloaded all other tables of the source in each sink, and rolled
back every cursor whose comparison takes over 0.5 s.

**Cost.** A sink reloads the tables of a source that was really fetched again. A cursor on such a source goes back to the block
that 0.5 s of comparison reach.

**Tests.** `tests/end_to_end/test_refetched_rows.py`, `tests/query/test_consumer_simulation.py`
