# One backend's silent range limit went unnoticed beside another's result cap

**Found by** an independent tester (a model). 70% of the calls to one URL got `[]` for ranges over 500 blocks, and the others refused over 100 results.
The events came in bursts of 500 blocks. The chain ended `complete` with 0 to 752 of its 1,001 events, in 4 of 20 runs.

**Cause.** Traces of those runs showed that the audit had seen a wide query omit a known log in each, and had discarded that.

1. `fetch_nonempty_logs` repeated an empty response until a sound backend passed or refused, and only that last result counted.
2. The diagnosis ended at one pass, or at 6 refusals in 12 calls. It left such faults to the proof, whose checks are narrow and so always passed.
3. The shape then counted as audited, as it did after a single pass or refusal.
4. A range was saved without the very log that its checks had asked for.

The result cap was thus not needed, and a limit on a filter's addresses had the same effect.

**Fix.** If a diagnosis finds nothing, or the responses to its query vary, a sequential test compares the query's share of omissions with that of each kind of check.
A refusal is no pass. If the share is higher, the search for a workaround judges each variant in the same way.
A shape with a long gap is tested with 5 responses, and again by each sample once the endpoint has omitted a log. A range must have the known logs that match its filter.

Only responses with under 16 logs start this diagnosis. Larger ones confirm no gap, and a hidden cap would pass for a range limit.

| 160 in-process backfills: one of six faults on 30 to 95% of the calls | Lost events | Stalled, or unfinished after 12 s |
|---|---|---|
| Before | 5 | 21 |
| After | 0 | 6 |

**Failed attempts.** A [fix for wasted calls](bug-audit-wastes-calls-on-pruned-backends.md) let one refusal end the diagnosis, and 11 of 16 runs lost events.
Five responses at any width exceeded the call limits of three tests with a range cap of 100 blocks.
Five of any size made an `apply` fetch 10,500 more events, over the limit of `test_additions_fetch_only_their_own_events_and_undoing_them_fetches_nothing`.
So until the first omission, one response with over 500 logs of declared events suffices.

**Cost.** An honest endpoint gets 4 more calls for each query that tests a shape with a long gap. A backend that answers `[]` for ranges that start
below all logs now gets a boundary, and its blocks are fetched again once.

**Remains.** The fault is found by chance, like any random one. One that hits under 9% of the calls, or few more than fail the checks, is left to the proof's confirmations.

**Tests.** `tests/ingest/test_backend_faults.py` and `test_silent_range_limit_beside_a_backend_with_a_result_cap_loses_no_log`.
As an expected failure, the latter fetched 30,000 blocks and compared 100,000, so it could not have passed.
