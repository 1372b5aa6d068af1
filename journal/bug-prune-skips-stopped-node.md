# `prune` left the copies on a storage node that was down

**Found by** an independent tester (a model). `prune --yes --wait` said "The space is free", and a removed chain's copies stayed for good.

**Cause.** Listings and deletions skip a node that does not answer, and rely on the next garbage collection. A removed chain had none.

**Fix.** A prune ends only when every node that is not drained has listed no garbage. Removed chains are collected hourly too, which also deletes what earlier prunes left.

**Cost.** While a node is down, `--wait` exits with 1 and names it. The other nodes' space is freed meanwhile. A removed chain gets one log entry an hour.

**Tests.** `test_prune_waits_for_a_stopped_node_until_it_returns_or_is_drained`, `test_garbage_of_a_removed_chain_is_collected`.
