# After a restore of a 0.1.0 cluster with a new secret, the second node's file replaced the config

**Found by** an independent tester (a model). The applied sources were gone.

**Cause.** The first node recovered the definitions, and deleted only its own file digest. The second node's digest had the old secret and could not match,
so its whole file counted as an edit.

**Fix.** The transaction that recovers the definitions deletes the digests of all nodes.

**Test.** `test_second_node_keeps_the_first_releases_sources_under_a_new_secret`.
