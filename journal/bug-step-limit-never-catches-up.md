# The limit on a head step kept a fast chain from catching up

**Found by** an independent tester (a model).

**Symptom.** A chain had 8 blocks a second, and every `eth_getLogs` took 5 s whatever its range. After 90 s the watermark was 365 to 428 blocks behind, and the lag still grew.

**Cause.** 3f6a314 limited a step to the blocks whose logs take 8 s, and took a read's whole duration for a cost per block. A read with a fixed cost of over 8 s
reduced the limit to 16 blocks, and it never rose again.

**Fix.** The limit is removed. In the same case, the lag peaks at 259 blocks and is 66 to 69 after 90 s (3 chains).

**Cost.** [Long steps behind a provider that is barely faster than the chain](bug-long-head-steps.md) are open again. That bug is milder: the watermark advances in jumps, but it
catches up. The limit had not ended the stall of that bug's seed either.

**Not tried.** Separating the fixed cost from the cost per block, by comparing reads of two sizes.

**Wrong guess.** That subtracting four round trips of the header poll leaves the cost per block. A log query may be slow while headers are immediate.

**Test.** `test_steps_grow_if_a_log_query_is_slow_whatever_its_range` reaches block 600 in about 65 s. With the limit, it was near block 200 after 120 s.
Its queries take 8 s, since with 5 s that chain passes under the limit too.
