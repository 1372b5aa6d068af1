# Idle clients were never disconnected

Found by an independent tester (a model). A client kept its descriptor if it sent no request, read nothing of a SQL export, or pipelined small pages.

**Cause.** Each route had to wrap its own writes in a timeout. Small responses did not, and the SQL export ended in `close`, which waits for the client.

**Fix.** One monitor for each connection resets it when unsent bytes make no progress. A request's head and its body have 50 s each.
uvloop ignores `abort` after `close`, so the monitor then shuts the socket down. aiohttp 3.14.5 is required, whose keep-alive timer also covers the first request.

**Cost.** Idle keep-alive connections close after 50 s instead of an hour.

**Test.** `test_idle_client_is_disconnected`.
