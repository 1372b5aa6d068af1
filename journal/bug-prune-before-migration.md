# `prune` listed a live chain as removed in a store that 0.1.0 had last started

**Found by** an independent tester (a model). Nothing was deleted in those runs.

**Cause.** `read_definitions` returned no chains while only the config of 0.1.0 existed.

**Fix.** It refuses such a store, for every command that reads the chains, as `apply` does.

**Test.** `test_prune_refuses_a_store_whose_config_is_not_migrated`.
