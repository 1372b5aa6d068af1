# `prune --wait` hung, or failed for an unrelated stall

**Found by** an independent tester (a model).

| Case | Cause | Fix |
|---|---|---|
| The chain was removed during an earlier prune | That request waited for rewrites that no worker runs, and blocked the next | No request waits for another's rewrites |
| A read-only or frozen disk | The leader retried the deletion for good, and only logged it | A drained node's failure is ignored. Another's is saved in the request, and the command names it |
| A provider outage | The command counted the chain's stall, which a prune does not depend on | It counts only its request's failure |

The failing disk also kept the hourly garbage collection from ending a generation, on every disk. It now ends one regardless.

**Cost.** One optional field in the request.

**Tests.** `test_prune_of_a_removed_chain_passes_an_unfinished_prune_of_its_source`, `test_read_only_disk_fails_a_deletion_until_it_is_drained`,
`test_request_with_its_own_failure_reason_ignores_the_stall`.
