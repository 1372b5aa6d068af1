# A catch-up of a quiet chain reads every block

**Found by** an independent tester (a model). **Open.** Each block has a transaction without logs. A restart after 15,000 blocks took 32,000 calls, and the chain was `stalled`
at the timeout of a run with 40,000 blocks, for which f1caf36 takes 119 calls.

**Cause.** It is the cost of [awaiting trailing logs](bug-trailing-logs-below-empty-blocks.md). The search runs downward to the last log, so no prefix is saved meanwhile.

**Rejected.** A limit on the search would lose those events again. Searching upward in parts would move the watermark, with as many calls. That has not been tried.

**Test.** `test_catch_up_of_a_quiet_chain_takes_fewer_calls_than_blocks`, an expected failure.
