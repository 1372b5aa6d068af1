# A catch-up saved partial blocks of a provider that has begun to omit transactions

**Found by** `benchmarks/provider_faults.py --head --runs 1 --seed 5354170`, in 7 of 7 runs. During a downtime of 1,500 blocks with 0.3 events each, both endpoints begin to omit half of the transactions
from `eth_getLogs`. The chain becomes `live`, and 11 of 30 ranges differ from the truth. The first has about 60 of 106 events.

**Cause.** The unfiltered windows share the fault. Only the last 32 blocks were compared with their receipts, and on a sparse chain they can all be whole.

**Fix.** The first and the last ranges of a task also read the headers of 1 in 8 random blocks, at most 64, and the receipts of up to 16 whose bloom matches. Blocks without a served log go first.
The seed was then right in 8 of 8 runs, against 1 of 7 just before.

**Cost.** Up to 80 more calls for each such range and filter, if the endpoint has `eth_getBlockReceipts`. At 10 calls a second, a catch-up of 8,000 blocks took 86 s, against 72 s at 13fc442.

**Limit.** It is a sample. Rare omissions are left to the block check.

**Test.** `test_blocks_that_every_query_omits_are_found_although_the_last_ones_are_whole`.
