# Concurrent pages of large logs took an API process to 885 MiB

**Found by** an independent tester (a model), with 100 concurrent pages of 40 KB logs. The documented figure is 512 MiB.

**Cause.** Each of four large pages held up to 32 MiB of data and its JSON, and each page that waited for a slot kept at least 2 MiB of rows.

**Fix.** A page ends at 8 MiB of data. It needs a slot from 1 MiB on, drops its rows before it waits, and reads them again afterwards.

**Second fix.** That left peaks of 374 to 511 MiB. `tracemalloc` showed mostly the JSON of the four pages being rendered, so a page now ends at 4 MiB: 309 to 352 MiB in 6 runs.
Clients that kept their connections open took the process to 2,708 MiB, since aiohttp keeps each connection's last response. A large body is now released once it is written: 321 to 350 MiB in 4 runs.

**Wrong guesses.** The first MiB of each open lookup was blamed, but held under 20 MiB. One malloc arena, a low mmap threshold, no huge pages and frequent collections each changed nothing.

**Cost.** More pages for large logs, and a second read of 1 MiB after a wait.

**Tests.** `tests/query/test_large_pages.py`, and `test_concurrent_pages_of_large_logs`.
