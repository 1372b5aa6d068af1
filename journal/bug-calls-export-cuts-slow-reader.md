# A steady, slow download of a calls table was cut off

**Found by** an independent tester (a model): a 4 MB response of `/calls/{name}`, read at 50 KB/s, was reset after 31 s.

**Cause.** The route allowed 30 s for the drain of a whole partition, whatever the progress.

**Fix.** The route has no write timeout of its own. `ConnectionMonitor` already disconnects a client that has stopped reading, on every route. No other route had such a timeout.

**Cost.** A slow reader now keeps its partition in memory for as long as it reads. That partitions have no limit in bytes is a separate bug, which is open.

**Test.** `tests/api/test_slow_and_keyless_clients.py::test_calls_table_is_sent_to_a_client_that_reads_100_kb_a_second`, whose reads advance the event loop's clock.
