# A catch-up stalls if old headers get an unrecognized error (open)

**Found by** an independent tester (a model). After a downtime of 8,000 blocks, old headers got "Archive requests require a personal token", while `eth_getLogs` served all blocks.
The chain was stalled for the run's 170 s. With `null` or a pruning error it caught up in 7 s.

**Cause.** Not traced. No fix was tried.

**Test.** `test_catch_up_needs_no_old_header` has the expected failure and its control.
