# A hole in an endpoint's log index makes the whole history slow (open)

**Found by** a replay of public bug reports ([public-reports.md](public-reports.md)).

**Symptom.** All log queries lack a fifth of a chain with a log in every 15th block. The audit finds it and the result is exact, but
3,000 blocks took 24,574 calls.

**Cause.** `Workaround.reads_blocks` applies to the whole endpoint, and the empty answers of an endpoint that omits logs are repeated,
since system logs are in no bloom and no receipt.

**Why it is open.** We considered limiting the workaround to the hole, and did not build it. Only samples could show that the other blocks
are sound, and they miss most small holes, so that would trade a slow backfill for missing events.

**Test.** `test_blocks_outside_a_hole_in_the_log_index_are_fetched_by_range` in `tests/ingest/test_slow_progress.py`, an expected failure.

**The test's bound can't be met safely.** It allows 2,000 calls for 2,001 blocks. A provider with one more omitted block answers like this one except for that block, so
an exact result takes at least a header for each block. The [block check](bug-faults-between-samples.md) would find that block later, but the
store would answer from the data of an endpoint that is known to omit logs until then. We keep the refusal.
