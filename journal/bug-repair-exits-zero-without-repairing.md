# `repair` exited with 0 without repairing

**Found by** an independent tester (a model): once when a paused leader resumed, and once when an `apply` removed the chain meanwhile.

**Cause.** The command took the absence of its request for success. A deposed leader found nothing to do in its old state and deleted the request
unfenced, and any leader deleted the requests of a chain that was not configured.

**Fix.** Every write of the leader to a repair or prune request needs its leadership. A removed chain keeps its requests, and the command fails.
Two more of the kind, from review: the check of timestamps counted as done after a storage error, and is now repeated;
`accept-reorg` reported success at once, and now waits for the rollback.

**Cost.** None.

**Tests.** `test_deposed_leader_changes_no_request`, `test_repair_of_a_removed_chain_fails_and_goes_on_when_the_chain_returns`,
`test_repair_waits_for_the_timestamps_that_it_has_to_check`, `test_complete_chain_reports_a_deep_reorg_but_no_provider_outage`.
