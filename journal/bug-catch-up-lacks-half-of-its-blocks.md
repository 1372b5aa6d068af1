# A catch-up was saved although every query omitted half of its transactions

**Found by** the provider campaign, `--head --seed 396980806`: 11 of 30 ranges had a wrong digest.

**Cause.** The fault began after the history audit. A short catch-up gets two or three random samples, and each reads the receipts of a block with served logs.
On a sparse chain a block has one transaction, so a block is either whole or absent, and the samples read only whole ones.

**Fix.** A task that ends above the audited history compares up to 16 of the last 32 blocks of its last range with their receipts, chosen by their headers.

**Cost.** Up to 32 headers and 16 blocks' receipts for each filter of such a task.

That [missed a source without a later log](bug-catch-up-check-reads-only-tail.md).

**Remains.** A fault that spares those blocks is left to the samples and the [block check](bug-faults-between-samples.md).

**Test.** `test_new_blocks_that_every_query_omits_are_found_without_a_random_sample`.
