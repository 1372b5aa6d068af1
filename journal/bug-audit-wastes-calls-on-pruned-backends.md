# The audit wastes hundreds of calls where some backends are pruned

**Found by** `test_logs_that_a_pruned_backend_adds_do_not_limit_the_size_of_a_range`, which took 704 calls in CI against its limit of 700.
Traces of every `eth_getLogs` showed two causes. Both depend on which backend a few requests reach.

**1. One window decided the cost of a region.** `search_region` read 128 blocks with one query. If a pruned backend answered, it read every block by its receipts and its hash.
It now repeats the window when a block proves to have more logs, with at most 12 windows. Queries by hash fell from 47–360 a run (16 runs) to 51–103 (20 runs).
That costs up to 11 more windows if the window is always incomplete.

**2. A result cap passed for a range limit.** The sound backends refused an audit's query for its log count, and the pruned ones answered it. The diagnosis skipped the refusals,
so 7 omissions in 12 attempts counted as persistent. One such run took 725 calls and stored a false `max_range` of 1,776.
That is open. Counting the refusal like a pass fixed it, but [lost events](bug-range-limit-beside-result-cap.md) and was undone.

**What still varies.** Before that undo, 20 runs took 143 to 392 calls. If a refusal precedes the task's first large response, `max_results` is 100 for a few queries. A single block at an endpoint that omits half of its responses
can take about 100 calls, since each confirmation has checks. Neither was changed.

**Wrong guess.** We expected the test's original bug, but the slow runs had no `truncation_count`. With that bug put back, only 1 of 8 runs showed it.
`tests/rpc/test_truncation_counts.py` checks it directly.

**Tests.** `tests/ingest/test_region_search.py` and `tests/ingest/test_refused_diagnosis.py`.
