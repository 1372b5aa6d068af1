# A reorg that only a worker had seen did not stop the confirmation of the old branch

**Found by** the script of an independent tester (a model), after the fix for [stopped backends](bug-lagging-node-outvotes-shorter-reorg.md). A provider with 0.4 s of latency
returns from an outage with a reorg, and one of its two backends stays on the old branch. On 2 of 42 chains, `latest` had abandoned events up to 7.7 s after a response had shown the reorg.

**Cause.** While the leader's calls fail, the workers request `latest` to tell an outage from a cut-off node. They reported only that the call succeeded. In both traces, the socket
of the first response with the new branch belonged to a second process, and the leader's next poll reached the stopped backend. The probe before a backfill and the samples of `stopped_forks.py` dropped their heads too.

**Fix.** `EndpointClient.call` passes on every response to `latest`. A client without a listener sends it in a `CallReport`, and the leader records it as a head of that endpoint.
A report may be late, so such a head replaces no other, and is no evidence of a gateway. On another branch, it disputes the tip until a rollback removes it, or 10 s have passed and no probe finds it.

**Rejected.** Probing with `eth_chainId`. The provider would then show the reorg later, and the same abandoned events would be served.

With the fix, the script served abandoned events for at most 3.3 s on 56 chains.

**Cost.** One more message for each such call. If a reorg removes a head that only a worker has seen, `latest` is refused for 10 s.

**Tests.** `test_reorg_that_only_a_worker_has_seen_disputes_the_branch_of_a_stopped_backend`, `test_reported_head_disputes_the_tip_only_while_a_backend_has_it`.
