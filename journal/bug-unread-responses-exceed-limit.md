# One key took an API process to 3 GiB

Found by an independent tester (a model). 190 waiting requests left 901 MiB of pages unread, and 40 slow streams of 40 KB logs held 3 GiB.

**Cause.** The limit of 64 MiB was checked only when a request arrived, and not for streams. A stream's message had up to 32 MiB of log data.

**Fix.** A page, an `eth_getLogs` result or a stream message counts from the moment it is rendered. Over the limit a request gets 503, and a stream waits.
A message has at most 512 KiB of log data, and a stream's reads grow from 16 rows.
The cache of rendered messages, which grew with each new filter, has a limit too.

That was not enough. With 40 KB logs, 100 simultaneous requests still took 2.2 GiB as pages and 3.4 GiB as `eth_getLogs`, before any was counted.
So a page now reads 2 MiB of log data at a time, and needs one of four slots to read more or to render over 1,000 rows. One key gets two of them.

**Cost.** A key that fetches over 64 MiB of pages at once gets 503 for some. A replay takes three more reads.

**Tests.** `test_client_reads_two_large_pages_at_a_time`, `test_limit_on_unread_pages_applies_to_requests_that_are_already_open`, `test_stream_messages_have_limited_data` and `test_stream_waits_while_its_client_has_too_much_unread`.
