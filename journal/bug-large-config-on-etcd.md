# A large config could never change on etcd

**Found by** an independent tester (a model), with 40,000 addresses. `apply` failed, and a node with a rotated key never started.

**Cause.** The transaction held the old value as its condition and the new one, together over etcd's 1.5 MiB. The refusal counted as an
outage, which the commit log retried for ever too.

**Fix.** `EtcdStore` reads a condition of over 4 KiB and compares its revision. A refusal for size is a `TransactionRefusedError`,
which nothing retries. A missing permission stays an outage: an operator can grant it, and it ends the leadership anyway.

**Cost.** One more read for each write of a large config.

**Test.** `tests/metastore/test_large_transactions.py`.
