# A standby of the previous release led a store that it could not read

**Found by** an independent tester (a model). In a rolling upgrade the old leader was paused, so the upgraded node led. After that node's restart, nothing was indexed.

**Cause.** A running coordinator of protocol version 2 does not check the format again, and the upgraded node waited for it to stop.

**Fix.** Once the store has format 3, an upgraded node does not wait for such a leader, and its coordinator takes over at once. A leader record that the old release
cannot decode would keep it out, but would also end its restarted supervisors, and with them their etcd members.

**Test.** `test_new_node_replaces_a_leader_that_cannot_read_the_store`.
