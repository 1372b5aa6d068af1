# A catch-up saves partial blocks of a provider that has begun to omit transactions (open)

**Found by** `benchmarks/provider_faults.py --head --runs 1 --seed 5354170`, in 7 of 7 runs. During a downtime of 1,500 blocks with 0.3 events each, both endpoints begin to omit half of the transactions
from `eth_getLogs`. The chain becomes `live`, and 11 of 30 ranges differ from the truth. The first has about 60 of 106 events.

**Cause.** Not traced. Those blocks go to the workers, who compare only samples with blooms or receipts. The run ends before the block check starts.

**Fix.** None was tried.

**Test.** Only that seed shows it.
