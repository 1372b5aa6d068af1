# The sink repeated a slow COPY without end

**Found by** a review of the [fix for a silent database](bug-sink-waits-for-silent-database.md). With a trigger that took 25 s and 8 MB of rows, all 5 attempts in 130 s lost their connection.

**Cause.** Linux applies `tcp_user_timeout` also to a live peer whose receive window stays closed. Each retry had the same 20 s.

**Fix.** After a COPY fails, the next connections get twice the time that it took, up to an hour. Once the tables are current, the sink connects again with the normal timeout.

**Cost.** Such a load is still repeated once or more. Until the sink has caught up, it leaves a host that loses power later.

**Rejected option.** Without a timeout during COPY, a power loss during a load would again block the sink for many minutes.

**Test.** `test_copy_finishes_although_the_server_accepts_no_data_for_the_timeout`.
