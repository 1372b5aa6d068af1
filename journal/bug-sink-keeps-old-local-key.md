# A sink on the node exited at each restart of the indexer

**Found by** an independent tester (a model). It exited with HTTP 401, although no key had ever been created.

**Cause.** The sink read the node's local key once, and each start of the node makes a new one.

**Fix.** After a 401 the sink reads the key again, and exits only if it is unchanged. No cost.

**Test.** `test_sink_reads_the_local_key_again_after_a_restart_of_the_node`.
