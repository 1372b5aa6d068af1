# Slow readers took an API process to 8 GB

**Found by** an independent tester (a model): 600 clients each read one page of 10,000 events at 50 KB/s.

**Cause.** Unread responses were limited only for each key, and aiohttp copied each body to join it with the headers.

**Fix.** A process has 128 MiB for them, which large request bodies share, and 8,192 open requests. A response may take half of what is left, so the largest are refused first.
Pages, filter polls and stream messages become shorter instead, down to the 128 KiB that the kernel takes at once.

| Option | Why not |
|---|---|
| Only refusals | Twenty slow readers would deny everyone a large page |
| Temporary files, as for exports | It moves the limit to a disk that etcd may share: 24 GB for 4,000 clients |
| Disconnecting the slowest | 10 KB/s is promised to be enough |

**What the first version broke.** A second tester (a model) read one `eth_getLogs` result of 138 MB slowly. It took the whole budget, and every stream with a message over 128 KiB waited silently.
Such a response now counts as half of the budget, one at a time, and only then were messages and polls shortened. A single log over 128 KiB still waits.

**Measured.** 600 clients take 454 MiB, against the tester's 8,156, and all get a page. With a budget of 192 MiB, 300 clients took 554 MiB.

**Cost.** While slow readers fill the budget, large `eth_getLogs` and SQL results get 503.

**Tests.** In `tests/api/test_client_limits.py`, those from `test_unread_pages_of_many_clients_stay_within_the_memory_of_a_process` on.
