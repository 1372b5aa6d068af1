# Workers and storage nodes exceeded their 512 MiB

**Found by** benchmarks: a run of 2 billion events on 300 workers, a chain of one busy pool, and 180,000 children behind TLS. Each cause was then reproduced on one machine, with `mallinfo2` and
`tracemalloc` beside the budgets. The figures are peak resident MiB, one run each.

| Cause | Fix | Before | After | Test |
|---|---|---|---|---|
| A TLS connection keeps about 1 MB of buffers at each end after a large transfer, and stayed open for 60 s. With the recheck, every worker reads from every node | Transfers from 256 KiB on have their own connections, which close after 1 s. A storage node trims its heap | 896, for a node with 300 clients that each had two connections | 459 to 480 | `test_bulk_connections.py` |
| Each of up to 32 tasks held a block's receipts across several requests | Whole-block reads of one URL share a budget, at the size of its recent bodies | 564 with 5,000 logs in each block. 661 with 12,000 and 200 ms of latency | 467 and 449 | `test_block_reads_of_one_url_wait_for_the_memory_of_its_large_bodies` |
| A block check held 64 such blocks, four times each | A window has about 32,768 rows at most | 589, with 12,000 logs in each block | Not measured alone | `test_stored_rows.py` |
| Each address list had a table of 740 KB, and a task has 32 lists | Tables that cannot grow are sized exactly | 612, with 180,000 children, TLS and 300 ms of latency | 491 | `test_filter_router.py` and `test_log_filter.py` check the results |
| Up to eight rechecks each held 32 bytes for up to 3 million rows | 20 bytes a row. A task beyond the worker's 3 million rows compares only its first records | By calculation | | `test_recheck_budget.py` |

**Costs.** The fetch of 7 million events in blocks of 12,000 logs, by two workers with 200 ms of latency, takes 88 s and not 52, since only about four blocks are read at a time. With 5,000 logs and 30 ms, the whole
backfill took 46 s, against 56 for 850cc974. A segment that is read from other machines costs up to three TLS handshakes.

**Not bounded.** A connection for small requests keeps 0.3 MB at the storage node, so 1,000 workers can still exceed the limit there. A worker's budgets add up to more than 512 MiB,
although no run since has filled all of them at once. The heap's gaps are 90 to 100 MiB of a worker's peak, and above 432 MiB it is trimmed after each response, which took 7% of a worker that stayed above it.

**Not taken.** A recheck could wait for memory, but its holders may belong to a stalled chain. A storage node could close its oldest idle connections, but a client may be sending on one just then.
A budget of 96 or 112 MiB for whole-block reads gave peaks of 487 to 545. Wrong guesses about those were reference cycles, which held at most 13 MB, and a late trim.
Trimming a storage node from 320 MiB on took up to 12% more of its CPU time for the same peak.
