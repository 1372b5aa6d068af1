# An outage of the honest endpoint ended a dispute about a system log

**Found** by an independent tester (a model). Two endpoints differed in a log outside the root, so its block was refused. The honest one then answered 503 for 12 s, and the false log was served for 7 to 16 s, mostly as `proven`, on 9 of 10 chains.

**Cause.** A disputed block needs as many endpoints as its dispute had, unless a root decides. The root counted as deciding although it says nothing about a log outside it. That count is also only in the leader's memory.

**Fix**, which the tester proposed. On a chain with logs outside the root, a proof waives no endpoint. A new leader, which knows only the block's mark, keeps such a log undecided while an endpoint is absent.

**Cost.** On such a chain, a marked block with a system log waits for an endpoint that is down, as on a chain without a root.

**Left.** A new block that was not yet disputed at the restart had the log for 4 s. That is the known case of a new block whose only answering endpoint is wrong.

**Tests.** The rows `false_logs/dispute_outlasts_an_outage_of_the_honest_endpoint*`, which are wrong without the fix on three seeds. The tester's script had no wrong answer with it.
