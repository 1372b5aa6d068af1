# After a power loss, the kernel cache failed every start

**Found by** an independent tester (a model). A power loss 2 s after the first start left 112 of 112 cache files empty, and each start ended with `EOFError`.

**Cause.** Numba neither syncs nor checks its cache files. A torn file of machine code could also have loaded.

**Fix.** Each file has a checksum over its content, Numba's version and the source's hash. A mismatch is a miss, so nothing needs a sync.
The installer of etcd had the same defect, by reading: it now syncs the package before it writes its marker.

**Test.** `test_damaged_cache_file_is_a_miss`. The installer's sync has none, since it takes a download and a power loss.
