# A chain without `rpc_urls` got no new copies

**Found by** a review. After a restore with another secret, a chain can lack its URLs. Its segments were then not copied to a replaced disk.

**Cause.** Replication ran for indexed and for removed chains. This one was neither.

**Fix.** It is replicated, scrubbed and collected like a removed chain. It is not pruned: its definition is not proposed, so its sources may look unused.

**Cost.** None.

**Test.** `test_chain_without_endpoints_is_copied_to_an_empty_disk`.
