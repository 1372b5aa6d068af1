# A storage node whose directory was emptied crashed in a loop

**Found by** an independent tester (a model): 49 exits in 95 s, each with "No such file or directory".

**Cause.** The storage process exits when its disk is gone, and each restart lacked the certificates in `runtime/`. Only the start of the supervisor
or of an etcd member wrote them.

**Fix.** The supervisor writes them before it starts any indexer process. They are deterministic, so intact files are left alone.

**Cost.** Two signatures for each start of a process.

**Test.** `test_storage_node_returns_after_its_directory_is_emptied`.
