# A test of call counts failed when its process paused

**Found by** a full test run on a loaded machine: `test_reads_only_the_receipts_that_the_bloom_does_not_exclude` counted 47 calls for receipts, with a limit of 45.

**Cause.** It runs in real time. A pause of the process makes a request overdue, and its hedge repeats the batch. With random pauses of 1.2 s, 3 of 16 runs failed at 850cc974, with 47 to 51 calls. Without them, 0 of 48 did.

**Fix.** The six tests of `tests/verification` that count calls turn hedges off, and keep their limits. With the same pauses, 24 of 24 runs passed.
