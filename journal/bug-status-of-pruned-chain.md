# HTTP 500 from `/v1/chains` and `/metrics` when a pruned chain was added again

**Found by** an independent tester (a model). It lasted until a leader proposed the chain's definition.

**Cause.** The finality warning read the newest definition, but a pruned chain has a head report and no definition.

**Fix.** Such a chain has no warning. The other readers of the newest definition run in the leader, after its proposal.

**Test.** `test_pruned_chain_has_no_finality_warning`.
