# A worker without a route to the provider sometimes kept its task

**Found by** the end-to-end test of a node without a route to the provider, in one run of the whole suite.

**Cause.** A node is cut off only if another one reaches the provider meanwhile. The leader probed the suspect node alone, and during a backfill
its own calls can be too rare to prove that the provider answers.

**Fix.** While a node is suspect and not yet cut off, the leader probes all nodes.

**Cost.** One more call per node, endpoint and probe during that time.

**Test.** `test_other_nodes_are_probed_while_a_worker_is_suspect`.
