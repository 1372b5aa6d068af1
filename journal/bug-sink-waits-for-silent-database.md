# The sink waited for a database host that had lost power

**Found by** an independent tester (a model). With two hosts in the DSN and the first one's packets dropped, the sink neither moved nor logged for 420 s.

**Cause.** The connection had only keepalives. Linux sends none while data is unacknowledged, and the sink sends a statement every 2 s.

**Fix.** Both ends set `tcp_user_timeout` to 20 s. The tester's case then moved to the second host after 32 s.

**Cost.** A server that accepts no data for 20 s makes the sink repeat its transaction, at first [without end](bug-sink-repeats-slow-copy.md).

**Test.** `test_both_ends_of_a_connection_limit_the_time_of_unacknowledged_data` reads the option at both ends. It drops no packets.
