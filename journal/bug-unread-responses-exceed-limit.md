# One key took an API process to 3 GiB

Found by an independent tester (a model). 190 waiting requests left 901 MiB of pages unread, and 40 slow streams of 40 KB logs held 3 GiB.

**Cause.** The limit of 64 MiB was checked only when a request arrived, and not for streams. A stream's message had up to 32 MiB of log data.

**Fix.** A page, an `eth_getLogs` result or a stream message counts from the moment it is rendered. Over the limit a request gets 503, and a stream waits.
One key renders two large pages at a time. A message has at most 512 KiB of log data, and a stream's reads grow from 16 rows.
The cache of rendered messages, which grew with each new filter, has a limit too.

**Cost.** A key that fetches over 64 MiB of pages at once gets 503 for some. A replay takes three more reads.

**Tests.** `test_limit_on_unread_pages_applies_to_requests_that_are_already_open`, `test_stream_messages_have_limited_data` and `test_stream_waits_while_its_client_has_too_much_unread`.
