# `verify` reported 0 differences for wrong transaction fields

**Found by** an independent tester (a model), with 25 wrong senders stored.

**Cause.** `verify` compared only logs, and did not say so.

**Fix.** A second pass requests the transaction fields of the stored events and repeats their calls, with the indexer's own downloader and executor. Call results
are encoded as the API encodes the stored ones, so no new route is needed. Rows that the reference cannot serve are named, and the exit code is 1.
`--events-only` keeps `verify` usable with a reference that has no old state.

The comparison could have run within the first pass, which reads the same events. That pass works on windows of a few blocks, and a node without old state
takes 2 s to refuse each of them, so the second pass joins them into parts of 20,000 events.

**Not covered.** A row that a `first_event` table lacks, since its key may belong to a block outside the range. Tables with `at = "latest"`, which the output says.

**Cost.** The calls that the backfill made for these rows, again, for the checked blocks. None without such rows.

**Test.** `tests/cli/test_verify_derived.py`.
