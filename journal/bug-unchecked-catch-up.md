# A catch-up was saved with missing logs

**Found by** a review, and an independent tester (a model), whose endpoint began to omit half of the transactions after the first backfill.

**Symptom.** After a jump of 3,000 blocks the chain was `live` with 3,317 of 7,115 events. In another run the leader had seen an omission, repaired
three ranges, and left about 1,220 events missing. Finalized blocks whose logs trailed their headers were saved as empty.

**Cause.** The history audit covers the blocks that exist when it runs. Later ones that reach the workers got one sample in 400 requests, also after
an omission whose cause was unknown. Above the highest known log, only a header confirmed an empty range.

**Fix.** For blocks above the head of the last such start, and whenever the count of unexplained omissions doubles, the interval between samples
starts at 2 requests and doubles. A task that ends above the audited history also compares its last blocks that may have events, from the highest served log on,
with their receipts and blooms. While one lacks logs, the task waits. After 60 s the audit looks for a persistent cause. A bloom
that no route explains is awaited until a later block has logs.

**Rejected.** Handing a lagging block to the audit at once: a lag of a second would make the endpoint's whole history suspect. Receipts for every
block of a catch-up: a day of 0.25 s blocks would take 345,600 calls.

A first version read only the last such block, stopped at 32 blocks without logs, and waited for bloom bits that never get a log. An independent
tester (a model) showed two losses and a needless wait.

**Cost.** Up to 8 more samples, of about 4 calls, for each catch-up or doubling. For each filter of such a task, a query, a header and a
block's receipts on a busy chain, and up to 256 headers on a quiet one. Optional fields in the saved endpoint state and in permits.

**Remains.** Inside a catch-up, a fault in few blocks is still found only by chance. Chains without blooms, and quiet ones, needed
[another fix](bug-trailing-logs-of-quiet-chain.md).

**Tests.** `tests/ingest/test_catch_up.py`.
