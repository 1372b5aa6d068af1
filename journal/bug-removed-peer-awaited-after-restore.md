# After a restore, a removed storage peer was awaited for good

**Found by** an independent tester (a model). A lost segment was never fetched again, and `drain` called the awaited node unknown.

**Cause.** A segment counts as lost only once every storage peer has answered or is drained. A backup has no registrations, and `drain` knew only registered nodes.

**Fix.** `drain` registers a storage peer that has not started, as drained. Keeping the drain in the backup would not have covered a peer that died with the metadata.

**Cost.** The operator repeats the `drain` after a restore. The peer is listed as unhealthy until then.

**Test.** `test_storage_peer_that_never_started_can_be_drained`.
