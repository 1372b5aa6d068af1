# Concurrent pages of large logs took an API process to 885 MiB

**Found by** an independent tester (a model), with 100 concurrent pages of 40 KB logs. The documented figure is 512 MiB.

**Cause.** Each of four large pages held up to 32 MiB of data and its JSON, and each page that waited for a slot kept at least 2 MiB of rows.

**Fix.** A page ends at 8 MiB of data. It needs a slot from 1 MiB on, drops its rows before it waits, and reads them again afterwards.

**Still open.** One run of such a load then peaked at 511 MiB, which leaves no margin. Every open lookup can still read its first MiB at once; bounding that needs a budget for all reads.

**Cost.** More pages for large logs, and a second read of 1 MiB after a wait.

**Tests.** `tests/query/test_large_pages.py`, and `test_concurrent_pages_of_large_logs` (`xfail`, not strict).
