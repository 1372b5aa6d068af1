# A flipped bit enabled a revoked API key

**Found by** a review of the [fix for flipped bits in etcd](bug-etcd-bit-flip-spreads.md). `revoked` is one bit of a record without a checksum.
Requests of `prune` and `repair`, the endpoints' state, and log entries of formats 1 and 2 had none either.

**Cause.** Each module added its checksums by itself, and only to what it wrote anew. A revoked key is never written again.

**Fix.** Both backends add and verify the checksums of the items under a list of prefixes. The first leader of format 3 rewrites the older items
once, each on the condition that it is unchanged.

**Rejected.** A checksum on every item. During a rolling upgrade, storage nodes and standbys of the previous release still read the election and the list
of storage nodes. Their processes rewrite those items every few seconds. A checksum in a second key would need a second read of the same revision.

**Cost.** 16 bytes an item, one more read for a write that is conditional on such an item, and one pass over the store at the upgrade. A damaged item in SQLite
now needs a restore.

**Test.** `tests/metastore/test_item_checksums.py`.
