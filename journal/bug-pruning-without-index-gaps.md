# Pruned contracts went unnoticed where no log index is skipped

**Found by** the provider fault campaign, seed 1056562125. The only endpoint lacks the logs of some contracts through block 18,275, in its receipts too.
The chain went `live` with about 9,000 of 10,000 events in 4 of 10 runs, and stalled rightly in the others. dc06a7a lost events in 5 of 10.

**Cause.** The audit compared blooms only of blocks with served logs, chosen by their skipped log indexes, and of blocks below a surprising onset.
This chain numbers logs within each transaction, and is sparse: 307 of its first 1,000 blocks had a bloom and no served log, and only 8 had both kinds of logs.

We first blamed the numbering alone. But with 30% of the contracts pruned, the history audit also missed 3 of 50 chains with the usual numbering, in every run.

**Fix.** Where indexes are no evidence (a sparse window, or indexes that are not consecutive within a block), the audit compares 256 random headers of its old windows
with their logs. One unexplained bloom must not decide, since a sample of that size would stall most chains whose failed transactions have bloom bits. So it starts a scan
of up to 4,096 old and 4,096 recent blocks, and counts only if such blooms are more frequent among the old ones with p ≤ 0.001.

The same search showed that a nonce of 0 limited the search below the chain's first log to about 10 headers, however frequent logs were. It now covers 10 times their distance, if that is at most 256.

| History audits that found the pruning | Before | After |
|---|---|---|
| Seed 1056562125 | 8 of 15 | 10 of 10 |
| Pruned logs in 1.2 to 2.5% of the blocks | 0 of 6 | 20 of 20 |
| In 0.3 to 1.4% | 0 of 6 | 18 of 20 |
| In 0 to 0.8% | 0 of 6 | 10 of 20 |

**Cost.** The history audit of an honest sparse chain takes about 290 calls instead of 30, once for each endpoint and set of sources: 10 s more at 25 calls a second.
With the scan, an audit took up to 9,200. Failed transactions with bloom bits that were once far more frequent than now count as pruning.

**Remains.** A sample of k headers misses contracts with logs in a share q of the blocks with a probability of (1 - q)^k, which is 2% for the oldest window's 128 and q = 3%.
[No affordable k](bug-faults-between-samples.md) covers every q.

**Tests.** `tests/ingest/test_bloom_sample.py`, `test_pruned_prefix_below_a_first_transaction_is_found` and `test_pruned_contract_stalls_a_chain_that_numbers_logs_by_transaction`.
