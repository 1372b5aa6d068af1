# A log that one endpoint serves and another lacks

**Problem.** Without a root that covers it, such a log is either false or omitted. Two rules guessed, and each guess had its bug:

| Guess | Bug |
|---|---|
| A log 16 or more transactions beyond the block is false | [A true system log was removed](bug-far-system-log-removed.md) |
| A shown log beats an omission if the bloom admits it | [A false log was served](bug-false-log-that-the-bloom-admits.md) |

**Decision.** A log is removed only by a root or by the receipts of two endpoints, as before. It is kept only beside evidence. Otherwise the block is refused, and `stall_reason` names the remedy.

| The log's transaction | Evidence that keeps it |
|---|---|
| Listed | The endpoint that lacks it has no complete receipts. Or they skip its `logIndex`. Or they miss the bloom, which another endpoint's reproduce |
| Not listed | The endpoint that shows it also shows every transaction between the header's and that one. That takes one query without a filter, and only for such a block |

## Options

| Option | Result |
|---|---|
| Refuse whenever complete receipts lack the log | 15 rows of the scenario table went from exact to stalled. With the gap in `logIndex` as evidence, 4 remain, whose omitted log is the last of its block |
| Keep an unlisted log if the chain's profile has system logs | Not built. The profile learns that from the suspect's own queries |
| Refuse every unlisted log that an endpoint lacks | Not built. Providers are reported to differ in Polygon's state syncs, which would stall every such pair |
| Let two endpoints outvote a third | Not built. Two URLs may be one provider |

## Cost

Two faults that were settled by a guess now stall the chain until an operator removes the faulty endpoint: a false log far beyond its block, and without a root an omission of a block's last log from the receipts too.
The rows `second_endpoint_rare_logs_also_in_receipts`, `honest_endpoint_is_added_later`, `faulty_endpoint_is_added_later` and `honest_endpoint_fails_for_8_seconds_at_the_omitted_last_log` therefore allow a stall without a root.
Each has a twin whose receipts skip an index, and which must be exact.
A faulty endpoint with a root of its own makes no root decide, so `test_second_endpoint_disputes_a_proof_against_a_false_root` now removes that endpoint after the refusal.
A refused block is settled again at least every 20 s, instead of 60.

**A regression, found by an independent tester (a model).** Beside a node that serves old headers without transactions, an archive node's proven logs counted as unlisted, and the chain stalled for good.
The settlement took the header of the last endpoint. It now takes the shortest list that is not empty, and the rule for unlisted logs leaves out proven ones.
Two honest endpoints still stall if only one serves a log of a block's second system transaction, and cannot show the first: it has no log, or the provider refuses queries without an address.

## The two guesses that were left

A false log of an unlisted transaction that directly follows the header's was still served. So was, without a root, any false log beside an honest endpoint without receipts.

| Case | Now | Still kept, since that is evidence |
|---|---|---|
| An unlisted log that another endpoint lacks | Refused | The chain id is one of those with system logs. The hash is that of a state sync. The other endpoint is pruned there, or lacks ordinary logs of the block too |
| The endpoint that lacks a log has no receipts | It is asked for all logs of the block, which take the role of its receipts | They skip the log's index, miss the bloom or may be capped. It serves some of the receipts, which shows its own fault |
| A log with an unlisted hash at a listed `transactionIndex`, which fell under neither rule | Refused like an unlisted one with a root, and like a listed one without | |

The chain id replaces the option "if the chain's profile has system logs" above, since no endpoint can teach it. A count of the blocks with such logs was not built: it is a threshold, and the first of them would stall the chain all the same.

**Cost.** On an unknown chain with true system logs, a pair of which one omits them now stalls at the first matching one, also in a store that was served before. `stall_reason` says to remove that endpoint, which ends the stall.
So `added_endpoint_lacks_a_system_log_after_20_others` now has Polygon's chain id, and a twin on an unknown chain allows the stall.
Without a root, an endpoint without receipts that omits a block's last log, whose bloom bits other logs set too, stalls the chain as one with receipts does. A settlement takes one more call to such an endpoint.

**A hole, found by an independent tester (a model).** Once a chain had shown system logs, a false log of a listed transaction was neither refuted nor disputed, and was served as proven.
With a root, any log outside it is now disputed alike. The three known chains still serve it, as does such a chain without a root: a listed system transaction may have logs that its receipt lacks.
Left to try: a receipt that uses gas lies under the root, and could refute it. `test_log_of_a_listed_transaction_outside_the_root_needs_both_endpoints` has the fix and the expected failure.

**New blocks** with a root needed [a fix of their own](bug-proof-hides-system-logs.md).

**What remains.** A false system log is served on the three known chains, where a refusal would stall every pair of providers that differ in system logs. So is a false log beside an endpoint with neither receipts nor unfiltered queries:
nothing of that endpoint shows its own omissions, so each of them would stall the chain. The rows `false_logs/system_event_of_polygon_*` and `event_without_unfiltered_queries_*` are their expected failures.
