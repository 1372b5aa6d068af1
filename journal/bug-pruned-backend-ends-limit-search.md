# A pruned backend ended the search for a limit

**Found by** the provider fault campaign, seed 7100193. No block was saved for 40 s.

**Symptom.** The endpoint refuses long address lists with "limit exceeded", which reads like a rate limit. Half of its calls reach a pruned backend.

**Cause.** The search for the limit starts with the smallest request, and gives up if that fails. It drew the pruning error, and each search without a result doubles the failures that the next one needs. The refusals lowered the rate meanwhile.

**Fix.** A trial that draws an error about a missing block is repeated up to 8 times, unless that error is the one under search.

**Test.** The row `recovery/address_limit_reads_like_a_rate_limit_beside_a_pruned_backend`, which stalled and now takes 7 s.
