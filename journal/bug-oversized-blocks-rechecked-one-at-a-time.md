# Blocks above the result cap were rechecked one at a time

**Found by** the promise checker.

**Cause.** A recheck sends one request until a response has shown how many other logs its filter matches. A run of blocks above the cap has no such response. Each settlement also read a block's routes one after the other.

**Fix.** Such a block ends that wait, and the queries and receipts of a block are read together once its header has arrived. With 100 such blocks at 200 ms of latency, the row takes 34 virtual seconds instead of 150.

**Test.** The row `recovery/blocks_above_the_result_cap_are_rechecked_at_200_ms`.
