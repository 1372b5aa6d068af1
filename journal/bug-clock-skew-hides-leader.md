# A node whose clock was ahead reported no leader

Found by an independent tester (a model). With 30 s of skew, `/v1/cluster` had no leader and no workers on a healthy cluster.

**Cause.** The age of the leader's progress was the difference of two machines' clocks.

**Fix.** It is the time since this process saw the value change. Reading only on demand could not bound that, so each API process polls.
The clocks decide only for the first value after a start.

**Cost.** One read of the metadata store every 2 s for each API process.

**Test.** `test_leader_is_reported_exactly_while_it_publishes`.
