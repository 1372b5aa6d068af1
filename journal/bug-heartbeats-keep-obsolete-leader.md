# An obsolete leader's heartbeats could prevent its replacement

**Found by** `test_new_node_replaces_a_leader_that_cannot_read_the_store`, which timed out once in CI.

**Cause.** Every takeover required an unchanged heartbeat, although an obsolete leader keeps sending them. Heartbeats and attempts both repeat
every 0.25 s, so one can fall between each read and its transaction. That this happened in the failed run is inferred, not traced.

**Fix.** The replacement of an obsolete leader depends only on the leader's record, which is the fence.

**Cost.** None.

**Test.** `test_heartbeat_after_each_read_does_not_keep_an_obsolete_leader`.
