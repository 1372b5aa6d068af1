# Head steps grew to minutes behind a slow provider (open)

**Found by** the provider fault campaign, seed 791857518.

**Symptom.** Each head block had more logs than a hidden cap, so it was read from its receipts, and that saturated the provider. One step of 376 blocks took 150 s.
Meanwhile the watermark stood still, no head was reported and no reorg could be seen.

**Cause.** A step that is behind covers four times the blocks that were mined during the last. That spreads a step's fixed cost, but if the cost is per block
and the provider is less than four times as fast as the chain, each step is longer than the last, up to 512 blocks. The first read of logs had 128 blocks, at an unknown speed.

**Attempt (3f6a314).** A step had at most the blocks whose logs take 8 s at the speed of the last read, and at least 16. The first read had about 32.

It was undone: if a read took over 8 s whatever its size, steps stayed at 16 blocks, and [a fast chain never caught up](bug-step-limit-never-catches-up.md).

**Not fixed.** The seed still stalled: with the limit, one step took 50 s. The provider had served 2,501 calls of `eth_getBlockReceipts` for fewer than 1,000 blocks above the
finalized one, because the read of a cut block, its check, their hedges, the other endpoint and repairs each request the receipts. Sharing them was not tried.

**Wrong guesses.** The 5% of requests that never got a response were not the cause, and neither was other load: alone, the simulator also stayed at 100% of a core.

**Tests.** `tests/coordinator/test_step_size.py` shows the long steps, and `tests/rpc/test_capped_head_blocks.py` the repeated receipts. Both are expected to fail.
