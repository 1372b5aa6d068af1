# A spool did not count its empty ranges

**Found** earlier, and listed among the known issues: under a range cap, a worker grew by 0.4 KiB for each call while a lower range hung.

**Cause.** The leader limits the read-ahead by the bytes that the spools report, and those were only the bytes of logs.

**Fix.** Each queued range counts 256 bytes more.

**Still open.** The tester's script allows 40 MiB in 160 s, and measured 66 and 81 MiB. The fix bounds the growth only at the read-ahead limit, which that run does not reach.

**Test.** `tests/worker/test_spool_memory.py`, which was an expected failure.
