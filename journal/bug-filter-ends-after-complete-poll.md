# A log filter ended after a poll that its client had read completely

**Found by** two independent testers (models). A client that reads a large poll and closes its connection, as urllib, curl and nginx do, lost 42 of 44 filters, and 100 of 100 at 10,000 logs.

**Cause.** The delivery was confirmed only after the drain. If the client's FIN came before the handler resumed, aiohttp cancelled it, and the filter's file stayed pending.

**Fix.** The filter is handed to a task of its own right after the write, with no await in between, over HTTP and WebSocket alike. That task compares the acknowledged bytes with those that were written,
so the handler's fate no longer matters. The count of the kernel's bytes took two system calls, and was too low if an acknowledgment came between them. It is repeated until it is stable.

**Cost.** After a large poll, the next one may wait up to 0.1 s longer for the filter's lock.

**Test.** `test_filter_continues_after_its_client_has_read_a_poll_and_closed`.
