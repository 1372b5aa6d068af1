# A shorter list of storage peers deleted copies

**Found by** an independent tester (a model). A coordinator restarted with one name in `--storage-peers`. Each segment that moved
afterwards kept one copy, and all replicas were healthy.

**Cause.** The leader committed the replication factor of its own flags. Only storage nodes compared theirs with an earlier start.

**Fix.** The first storage peers store the factor once, in `storage/replication-factor`. The leader uses the higher of that and the
chain's committed factor, so a chain that the bug has lowered gets its copies back. A node that indexes or serves with another factor exits.

Letting the leader store the factor does not work: a longer list, given once by mistake, would then demand copies that the cluster
cannot hold, for good. The check runs beside the node's processes, since at the first start no storage node may have stored the key yet.

**Cost.** One more key in the metadata store, which backups leave out.

**Tests.** `test_leader_with_a_shorter_peer_list_keeps_three_copies`, `test_node_with_another_replication_factor_is_refused`.
