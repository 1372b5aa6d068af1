# An etcd member with a hung disk was healthy

**Found by** an independent tester (a model), with `fsfreeze`. Stopping one other machine on that word ended the quorum.

**Cause.** The probe trusted `Status`, which a blocked member answers from memory.

**Fix.** The member must also apply a new Raft entry: a read that goes through the log. This covers an existing etcd too. Killing a
member after a slow fsync was the other option; it would restart all members of an overloaded cluster. A linearizable read would write
nothing, but etcd 3.4 can hold those for 7 s after an election.

**Cost.** One empty Raft entry for each member and health probe.

**Test.** `test_member_whose_log_write_hangs_is_unhealthy`. A FIFO in place of etcd's next log file blocks its writes without root.
