# The account of 0.2.1

Independent testers (models) found over 70 bugs in 0.2.0, and its journal, tests and manual admitted 118. This release only fixes bugs.
[known-issues.md](../docs/known-issues.md) has each one that is open, and [the last section](#fixed) the 180 entries of those that are fixed, some of them in part.

## What the testers found

No tester had written the code. A regression is a bug that one of this release's changes had caused.

| Group, in order | Tried | New finds | Regressions among them |
|---|---|---|---|
| Eight testers | The first fixes, and the new default | 53 | About 17 |
| The next | The work on speed | 12 | 6 |
| Three | The whole product | 15 | Not counted |
| Three | The fixes of stalls and overload | 12 | 9 |
| Three | The whole product, and upgrades | 16 | Not counted; 0.2.0 has at least 10 |
| Three | The last fixes | 21 | 12 |
| Two | The repairs of those, and the promises | 4, of which 2 are wrong answers and 2 tracebacks in the log | None of the wrong answers |

**The finds did not run out.** Every group found bugs, and over half of those against fresh fixes were regressions. The two last wrong answers are fixed, but no new tester has tried
[those](bug-source-returns-during-a-repair.md) [two](bug-outage-ends-a-dispute.md) fixes, or that of [a regression which CI caught](bug-reported-head-dropped-unlinked.md#lost-again-by-the-padded-probes).
The finds gather where a pruned provider meets a repair, an `apply` or a lost file, and where two endpoints differ in system logs.

## Tried and failed

| Bug | Attempt |
|---|---|
| Keys share the SQL processes; views exceed `--cache-gib` | [Built and removed](limits-that-were-undone.md): queries took 8 times as long, and views stopped |
| A node does not return to its own URL after a rollback | [Built and removed](bug-own-urls-never-bound.md): it brought removed providers back |
| A chain's first system log is missed | [A wait](wrong-reads-at-the-head.md) refused `latest` on ordinary chains. A bounded one closed a part |
| An isolated log behind a shard boundary | [Round boundaries are found](bug-shard-boundary-loses-logs.md), and others take a query for each block |
| A false log that passes for a system log | [Refused](disputed-logs.md), except on the three chains known to have them, and beside an endpoint that can show nothing of the block |
| A cut export behind two proxies | [It ends in a broken line](signals-that-a-protocol-lacks.md), which not every client notices |
| Three reads with two endpoints; confirmations of gaps | [Both](fetch-counts-as-a-read.md) [shortcuts](provisional-gaps.md) lost a log, and were removed |
| Every speed target at the floor, 22 s and 240 CPU seconds, and the first commit | Missed. [performance.md](../docs/performance.md) has the figures, and links to what stands in the way |

## Impossible, or only by refusing honest providers

- [An endpoint that is wrong on every query](sole-endpoint-wrong-on-every-query.md), short of a call for each block.
- [A node that lags or has stopped on an abandoned branch](wrong-reads-at-the-head.md), and so answers like a healthy one.
- [A fork with the same chain id, old disks under `--allow-missing-peers`, a cloned machine, and an emptied etcd](wrong-answers-without-a-fix.md#no-program-can-tell).
- [A lost poll or a stale subscription](signals-that-a-protocol-lacks.md), for which JSON-RPC has no signal.
- [Revoked keys](bug-restore-revives-keys.md) after the loss of every data directory.

## Not reached

These losses and wrong answers have a fix that nobody has tried:

| Bug | The fix |
|---|---|
| A wrong transaction field or call value is stored beside an honest endpoint | A second read |
| A false log under a listed transaction passes for a system log on Polygon PoS | Refute it by that transaction's receipt, which uses gas |
| A segment is dropped when a deep reorg must cut it while its volume is absent | Keep the record for the volume's return |
| `repair` deletes the derived rows of earlier configs | Mark them, as it does their events |
| A filter does not remove what a later `eth_getFilterLogs` has returned | Record each result as sent |
| An added endpoint's finds come after the history was served | [Refuse the history meanwhile](added-endpoint.md), which can take hours |

Of the stalls, these got no fix: etcd's quorum during a rejoin and after a crash of all members, round trips of 4 s to it, a slow machine's recheck tasks, a hanging worker's transaction fields, 200 workers beside 100 chains on one machine,
a second system transaction, a false log in an unfinalized block, and a batch limit that is worded like pruning. `event_count` can still be null, so the promise checker still excuses that.

Some known issues have no expected failure. They are figures of time or memory, need hundreds of processes, or were seen once and not traced: the overload's latencies, the 512 MiB, a late `stale`, most rows about large clusters, the stall of 147 s,
calls on a saturated node, and the cut export. Nor have most of the cases that an operator's setting causes.

## What the fixes cost

| | 0.2.0 at its default | 0.2.0 with `"rechecked"` | 0.2.1 |
|---|---|---|---|
| 81 million events, seconds | 26-34 | 34-38 | 26-33 |
| The same, CPU seconds | 184-244 | 310-324 | 300-317 |
| Time over the floor, one endpoint | 1.5-1.6 | 2.7-3.0 | 2.7-2.9 |
| With 180,000 children | 1.8-2.0 | 3.1-3.6 | 3.2-3.8 |
| With two endpoints | 1.5-1.6 | 3.8-4.0 | 3.8-3.9 |

The last two columns took turns, three runs each. The first is from earlier runs, with floors twice as long.

- Without a usable root, `latest` is often refused from 1.5 s of latency on, or beside an endpoint that trails.
- Where two endpoints differ and no root decides, the chain stalls until one is removed. 0.2.0 served one version.
- The slowest endpoint sets the pace of a backfill, and a portal saves no time at the default level.
- Lost objects that no config needs stay listed, and a returning source can need a `repair`.
- The source grew from 121,700 to 135,300 lines. [Some tests are weaker](tests-loosened-in-0-2-0.md), each where a refusal replaced an answer.

## The final checks

The promise check and the campaign ran on 1d500b3c, and the scripts on 94ee1117. The three fixes named above followed 1d500b3c, and the last of them is 2237b39c. All ran beside CI, at a load of 50 to 150 on 32 cores.

### The promises

A tester's own checker recorded 24 runs, with several chains, three zones, derived data and faulty providers: 1,542 faults of nodes and providers, 327 of the sink and PostgreSQL, and 1,712 reorgs.
None of the 155,864 checked answers was wrong, and nothing saved was lost. It found all 17,423 errors that were planted in copies of them. 58% of the reads were answered, or 88% of those that reached a server.

Five runs ended without their final audit. Two had errors of the harness. In one, a node that started on a full disk exited, and the harness did not restart it.
In two, a rate-limited first backfill outlasted the 120 s allowed for a recovery; a repeat was exact after 175 s. Histories had about 2,000 blocks. It did not check keys and quotas, portals, restores, drains, clock jumps or the timing of failovers.

### The campaign

`python -m benchmarks.virtual_faults`, with fresh seeds:

| Seeds | Accepted | Wrong digest | Wrongly stalled | Interrupted |
|---|---|---|---|---|
| 500 from 57440417 | 488 | 2 | 7 | 3 |
| `--rare`, 100 from 57441417 | 94, of which 26 were repaired after reads that every endpoint had wrong | 1 | 5 | 0 |
| `--head`, 100 from 57442417 | 99 | 0 | 1 | 0 |

| Seeds | Trace |
|---|---|
| 57440689, 57440779 | The only endpoint silently pruned the old blocks of a sparse chain for every query, and the chain had no usable blooms. 13 events were missing in the first range |
| 57441461 | The only endpoint omitted some blocks' logs from its queries, receipts and headers alike. The block check read part of them during that fault, so they stayed missing |
| 57441433, and four more of `--rare` | Two endpoints differed in a log, and nothing decided. That stall ends only with an operator's step |
| 57440453, 57440724 | No hash was confirmed, so the backfill fetched its ranges again and again, without a `stall_reason`. In the second, a batch limit is worded like pruning. It is an expected failure |
| 57440559, 57440644, 57440864 | Filters that omit logs. The watermark crept, and had not reached the head after 200 s. Not traced further |
| 57440571, 57440727, 57442420 | The endpoint contradicted itself, and the stall had a reason |
| 57440502, 57440584, 57440701 | Stopped after 6 to 17 minutes of CPU time, in repairs of the whole history. They have no verdict |

The first three seeds, 57441433, 57440453 and 57440724 end the same way at d512908d, before the last fixes. Every stalled run was exact once its provider's faults had ended.

### The testers' scripts, upgrades and installations

- Of the 274 scripts, 267 were right, and the 18 about losses and incomplete ranges were right five times each. One still shows its bug: 200 workers beside 100 chains on one machine.
- Six gave no verdict. Three need an omission to be served, which the checks now prevent, so [tests replace them](tests-loosened-in-0-2-0.md#regression-scripts-without-a-verdict). The one about etcd's rejoin fails in its set-up, as it did at 0.2.0, and its bug is an expected failure.
  Two wait for a merge that [often comes before their wait](set-ups-that-fail-more-often.md). One of those was right in 1 of 4 runs, and in 1 of 2 at d512908d.
- At 2237b39c, a running cluster of 0.2.0 was upgraded one node at a time under load in 6 of 6 cases. Stores, backups, cursors and PostgreSQL copies of formats 1 to 4 and 6 opened whole in 9 of 9.
- `make demo` in a fresh clone, and `chainfill demo` from a wheel and from a git URL, each had exact digests of 5.5 million events.
- [At full size](full-size-after-the-fixes.md), the backfill was exact, also when its leader lost its power. That was before most of the last fixes.

### The suite

It ran four times beside other load. The first two runs found two regressions and [a planted bug that could have no effect](bug-planted-bug-has-no-effect.md), which are fixed, and the third passed.

**One test still fails by chance**: `test_crash_recovery.py` with `run`, in the fourth run and in 4 of 50 repetitions under load. After the restart, 34 to 75 saved events are served again, where it allows 30.
In the two failures that were examined, they lay within about 180 blocks of the ends of a saved range, and the test exempts 64. The likely cause is the [look-ahead of the neighbouring tasks](anchored-gaps.md). The digests were exact. The bound is unchanged.

The promise checker's `operate` has no verdict for this release. Two runs ended in its set-up, which drew a creation for which no false child can appear. One of the two cases is fixed; it can still draw that of a factory.

## Fixed

### Saved data was lost, or could never be fetched

- [Repairs deleted the events of removed sources](bug-absent-volume-deletes-removed-sources.md)
- [Call results were discarded when their volume was absent for 90 s](bug-absent-volume-discards-call-results.md)
- [An absent volume cost the saved timestamps](bug-absent-volume-drops-timestamps.md)
- [`accept-reorg` discarded unchanged blocks, or was impossible](bug-accept-reorg.md)
- [A backup silently left out a lost page that an earlier backup had](bug-backup-omits-lost-pages.md)
- [Behind a cache, two empty responses lost a log of a provisional gap](bug-cache-repeats-a-gap-response.md)
- [A new `"latest"` value or a wrong timestamp deleted the rows of other timelines](bug-change-of-one-timeline-cuts-all.md)
- [The repair of a damaged segment deleted intact call results](bug-damaged-segment-deletes-call-results.md)
- [A reorg below finality deleted the call results of blocks below its fork](bug-deep-reorg-deletes-shared-calls.md)
- [A power loss left a finished export full of zeros](bug-export-not-synced.md)
- [A saved system log was removed because one endpoint lacked it](bug-far-system-log-removed.md)
- [A hung disk of the leader stopped calls and transaction fields](bug-hung-cache-disk-stops-calls.md)
- [`init --start-block` for one more pool cut the history of a factory's children](bug-init-cuts-children-history.md)
- [Narrowing one source fetched the transaction fields of all sources again](bug-narrowing-discards-derived-rows.md)
- [The calls of new blocks waited until their state was gone](bug-new-blocks-lose-their-calls.md)
- [Transaction fields of 0.2.0 became unreadable after an `apply`](bug-old-fields-requested-again.md)
- [An omission deleted a saved system log](bug-omission-deleted-a-system-log.md)
- [One worker with a bad link held the calls of all new blocks](bug-one-worker-holds-new-calls.md)
- [`prune` deleted events that the pending config had yet to copy](bug-prune-deletes-copy-origin.md)
- [`prune` after `apply --wait` deleted call results that the config needed](bug-prune-deletes-uncopied-call-results.md)
- [`repair` replaced right events with those of a wrong provider](bug-repair-believes-wrong-provider.md)
- [`repair` deleted saved events that the provider had pruned](bug-repair-saves-pruned-blocks-as-empty.md)
- [All copies ended up in one zone while every replica was healthy](bug-returning-zones-lose-copies.md)
- [A saved `prune` deleted the results of a table that was removed later](bug-saved-prune-deletes-later-table.md)
- [The logs behind a shard boundary are saved as missing](bug-shard-boundary-loses-logs.md)

### Incomplete, false or abandoned events were served

- [An announced header proved blocks, and stalled the head](bug-announced-header-trusted.md)
- [An outage of the storage nodes counted as an endpoint's silence](bug-cluster-fault-counts-as-silence.md)
- [A stopped endpoint confirmed an abandoned branch before the honest one was asked](bug-confirmation-by-one-endpoint.md)
- [A new block passed without the honest endpoint when all range queries failed](bug-failed-queries-skip-endpoint.md)
- [A chain's first system log was missed while one endpoint's queries failed](bug-failed-query-hides-first-system-log.md)
- [A false log excludes the honest endpoint](bug-false-log-excludes-honest-endpoint.md)
- [A false log outlasted its fault](bug-false-log-outlasts-its-fault.md)
- [A false log was served beside an honest endpoint, although the bloom excluded it](bug-false-log-outside-the-bloom.md)
- [A false log that the bloom admits was served beside an honest endpoint](bug-false-log-that-the-bloom-admits.md)
- [Finalized blocks stayed readable although they might have been abandoned](bug-finalized-blocks-served-in-doubt.md)
- [After a pause of etcd or of the leader, the head's second read skipped a healthy endpoint](bug-lapsed-lease-counts-as-silence.md)
- [An endpoint that is read block by block got no block check](bug-last-resort-never-checked.md)
- [A new leader confirmed a branch that the last one had refused](bug-new-leader-forgets-a-conflict.md)
- [An outage of the honest endpoint ended a dispute about a system log](bug-outage-ends-a-dispute.md)
- [A portal's contradiction is lost in a failover](bug-portal-contradiction-lost-in-failover.md)
- [A portal's wrong timestamp was served beside an honest endpoint](bug-portal-timestamp-unconfirmed.md)
- [After an `apply` of other `rpc_urls`, an honest endpoint got the faulty one's finding](bug-probe-outlives-its-endpoint-list.md)
- [A new block was served as proven although two endpoints differed in its system logs](bug-proof-hides-system-logs.md)
- [A proven block keeps a wrong timestamp](bug-proven-block-has-wrong-timestamp.md)
- [The recheck reported a block as compared while it examined a missing log of it](bug-recheck-reports-a-block-under-examination.md)
- [The level passes blocks that a healthy endpoint has not read](bug-recheck-skips-endpoint.md)
- [After a reorg, new blocks passed their second read without the honest endpoint](bug-reorg-skips-second-read.md)
- [A reorg that only a worker had seen was dropped while it could not be linked](bug-reported-head-dropped-unlinked.md)
- [A leader that resumed from a pause confirmed an abandoned branch](bug-resumed-leader-confirms-abandoned-branch.md)
- [A source that returned during a repair was served with its known omissions](bug-source-returns-during-a-repair.md)
- [An endpoint that lacks the blocks confirms them in its recheck](bug-syncing-endpoint-confirms-recheck.md)
- [A new block that was known to be wrong was served as rechecked](bug-trailing-endpoint-ignored.md)
- [A wrong timestamp was served beside an honest endpoint whose logs have none](bug-unconfirmed-timestamps.md)
- [Four checks of the branch took "unknown" for "yes"](bug-unknown-branch-counted-as-same.md)

### Wrong calls and transaction fields

- [An absent `to` was stored as a contract creation](bug-absent-recipient-stored-as-null.md)
- [Tables of calls stored the latest state for old blocks](bug-calls-store-latest-state.md)
- [Missing state was stored as a contract's failure](bug-missing-state-stored-as-failure.md)
- [`repair` gave a `first_event` table duplicate rows](bug-repair-duplicates-first-event-rows.md)
- [Null transaction fields were stored while the honest endpoint was paused](bug-silent-endpoint-makes-system-log.md)

### Wrong answers of reads, SQL, views and PostgreSQL

- [Consumers mistook a watermark that had fallen](bug-consumers-above-a-fallen-watermark.md)
- [A PostgreSQL copy kept wrong rows across config changes](bug-copies-across-config-changes.md)
- [A filter never removed some logs that `eth_getFilterLogs` had returned](bug-filter-logs-not-removed.md)
- [`args.NAME=` missed the events whose text shows U+FFFD](bug-filter-of-invalid-utf8.md)
- [Filters took a chain's `end_block` for a reorg, and then stayed silent](bug-filter-passes-end-block.md)
- [`to_block=finalized` could end below a status of the same node](bug-finalized-block-below-the-status.md)
- [Exact arithmetic rounded in comparisons and casts that the rewriter did not know](bug-fraction-rounded-in-comparison.md)
- [A large `eth_newFilter` got an HTTP error, so viem missed every reorg](bug-large-filter-gets-http-error.md)
- [Under an overload of reads, streams learned of a reorg after 8 to 20 s](bug-overload-delays-rollbacks.md)
- [A `?` in a `WINDOW` clause shifted the parameters](bug-parameters-of-window-clause.md)
- [Transaction fields were missing from what a read depends on](bug-read-identity.md)
- [Reads below a watermark that the status had shown](bug-reads-below-the-status.md)
- [Files of the API processes had no checksum](bug-unchecked-cache-files.md)
- [PostgreSQL had a view and the event tables on two branches](bug-view-and-events-on-two-branches.md)
- [A view's table kept its rows from before a repair](bug-view-keeps-rows-after-a-repair.md)
- [A view lost a grouping column](bug-view-loses-grouping-column.md)
- [SQL on a view lowered a constant that was compared with a nested string](bug-view-lowers-nested-string.md)
- [A view with `#2` had a partial aggregate in that column](bug-view-reads-position-of-state.md)
- [A view without groups showed its internal row id](bug-view-shows-row-id.md)

### Commands, configs and the status

- [An `apply` during an upgrade lost the new release's keys for good](bug-apply-during-upgrade.md)
- [`stalled` appeared near the end of a slow backfill](bug-brief-error-stalls-a-catch-up.md)
- [The dashboard hid what `chainfill status` showed](bug-dashboard-omits-status.md)
- [A signal could make the demo print a traceback](bug-demo-interrupted-while-creating-its-loop.md)
- [A node's earlier file reverted an `apply`](bug-earlier-file-reverts-apply.md)
- [`init` added a contract to a source that had ended](bug-init-joins-ended-source.md)
- [A node that had a new URL before the stored config never used its own](bug-own-urls-never-bound.md)
- [`plan` was 13 times too low on `eth_getLogs` under `"proven"`](bug-plan-omits-queries-by-hash.md)
- [`latest` was refused without a `stall_reason`](bug-refusal-without-reason.md)
- [`repair` exited with 0 and kept wrong transaction fields and call results](bug-repair-skips-derived-rows.md)
- [A stall had no reason, or a wrong one](bug-stall-without-reason.md)
- [`verify` reported 0 differences for wrong transaction fields](bug-verify-ignores-derived-rows.md)
- [`verify` missed a row that a `first_event` table lacked](bug-verify-misses-first-event-row.md)
- [A rollback that waited for a lost segment blamed the provider](bug-waiting-rollback-blames-provider.md)
- [`verification_warning` is null while a new endpoint has unread blocks](bug-warning-ends-before-added-endpoint.md)

### Stalls, crashes and needless work

- [The search for a deep reorg's ancestor needed every segment](bug-ancestor-search-needs-lost-segment.md)
- [A narrowing `apply` and a repair waited for each other](bug-apply-waits-for-repair.md)
- [`apply --wait` never returned beside a stalled recheck](bug-apply-waits-for-stalled-recheck.md)
- [`apply --wait` never returned while its backfill was stalled](bug-apply-waits-through-a-stall.md)
- [Two waits of the coordinator had no deadline](bug-awaits-without-deadline.md)
- [Under a configured rate, a backfill starved the head](bug-backfill-starves-head-batches.md)
- [A stream's backoff outlasted the random faults that had caused it](bug-backoff-outlasts-random-faults.md)
- [`latest` stayed refused after a low rate limit had ended](bug-catch-up-restarts-under-a-rate-limit.md)
- [Two coordinators of one node took the store from each other](bug-coordinators-of-one-node-restart-terms.md)
- [An endpoint that returned no logs stalled a backfill beside an honest one](bug-endpoint-without-logs-stalls-backfill.md)
- [An endpoint that falls back to an older database holds the watermark for minutes](bug-fallen-endpoint-slows-recheck.md)
- [A stale fork mark stalled the chain until its leader restarted](bug-follower-keeps-stale-links.md)
- [The fork choice took a whole core behind an honest load balancer](bug-fork-choice-saturates-leader.md)
- [A handover and a deep rollback waited for a hanging endpoint for good](bug-handover-waits-for-hanging-endpoint.md)
- [A task kept testing the responses of an endpoint that had begun to hang](bug-hanging-endpoint-holds-its-test.md)
- [One large transaction or block stopped a chain for good](bug-large-blocks.md)
- [At a cluster's first start, some coordinators began their terms seconds late](bug-late-coordinators-scan-the-logs.md)
- [A late response cancels the newest hedge's timer](bug-late-response-cancels-hedge.md)
- [Coordinators crashed when many fell silent together](bug-leader-table-exceeds-etcd-limit.md)
- [A leader that could not reach the storage nodes kept its chain](bug-leader-without-storage.md)
- [A learned rate kept `latest` refused long after the limit had ended](bug-learned-rate-outlasts-its-limit.md)
- [A node with a login never reconnected to a restored etcd](bug-login-hangs-after-etcd-restore.md)
- [Removing an event proved the whole history again](bug-narrowing-proves-history-again.md)
- [A new endpoint's fault withdraws blocks that it never served](bug-new-endpoint-withdraws-history.md)
- [A stopped backend's old fork disputed finalized blocks after a handover](bug-old-fork-disputes-a-handover.md)
- [An optional task restarted the head, and some tasks died unnoticed](bug-optional-task-restarts-head.md)
- [Blocks above the result cap were rechecked one at a time](bug-oversized-blocks-rechecked-one-at-a-time.md)
- [A pending config's backfill stalled the active config's watermark](bug-pending-config-stalls-the-active-one.md)
- [After a power loss, the kernel cache failed every start](bug-power-loss-tears-kernel-cache.md)
- [A leader that lost its large requests kept its chain](bug-probe-fits-in-one-packet.md)
- [A narrowed source was fetched again instead of copied](bug-provisional-mark-outside-a-source.md)
- [`prune` freed nothing on full disks](bug-prune-on-full-disks.md)
- [A pruned backend ended the search for a limit](bug-pruned-backend-ends-limit-search.md)
- [Pruned blocks kept the default level from taking effect](bug-pruned-blocks-hold-the-default-level.md)
- [A provider's random delays moved chains](bug-random-delays-move-chains.md)
- [A rate limit that met batches of headers started a search for a batch limit](bug-rate-limit-starts-a-search.md)
- [The recheck crept because its filter omitted stored system logs](bug-recheck-filter-lacks-stored-logs.md)
- [Records across or above a lowered `end_block` were never repaired](bug-records-above-end-block.md)
- [A repair needed blocks below its range, and stalled for good on a pruned provider](bug-repair-needs-pruned-blocks.md)
- [Repairs fell ever further behind the head](bug-repairs-fall-behind-the-head.md)
- [Repeating shard boundaries stalled a backfill](bug-repeating-shard-boundaries.md)
- [An `apply` that another had replaced never returned](bug-replaced-apply-never-returns.md)
- [A required recheck does not end](bug-required-recheck-stalls.md)
- [After a reorg, a stopped backend kept `latest` refused](bug-retry-needs-fresh-headers.md)
- [A coordinator that had just failed took chains back at once](bug-returning-coordinator-takes-chains.md)
- [A contract's revert reason paused the whole endpoint](bug-revert-reason-pauses-endpoint.md)
- [A spent quota for `eth_getLogs` stopped a backfill beside a healthy endpoint](bug-spent-log-quota-stops-backfill.md)
- [Stalled chains kept other chains from their recheck](bug-stalled-chains-take-all-verification-slots.md)
- [A leader that could not store took that for rejected logs](bug-storage-failure-rejects-logs.md)
- [A receipt for system calls stalled the transaction fields](bug-system-receipt-stalls-fields.md)
- [`verify` ran for over 10 minutes beside a reference that hangs](bug-verify-waits-for-hanging-reference.md)
- [A narrow range limit outlasted its fault by 10 minutes](bug-workaround-outlasts-its-fault.md)
- [A worker that could not reach the storage nodes held the watermark](bug-worker-without-storage.md)
- [One worker without storage held the watermark](bug-worker-without-storage-holds-recheck.md)
- [A write waited 18 s for a storage node that hung](bug-write-waits-for-hanging-node.md)

### Overload, memory and rate limits

- [Unobserved tasks, and caches that grew with each `apply`](bug-api-tasks-and-caches.md)
- [Downloads of a calls table took 4 GiB](bug-calls-table-exhausts-memory.md)
- [A leader that was cut off from etcd spent the provider's rate beside its successor](bug-cut-off-leader-spends-the-rate.md)
- [Derived data took the whole rate limit, or ignored it](bug-derived-data-take-the-whole-rate.md)
- [API processes that started at once kept etcd down](bug-followers-overload-etcd.md)
- [One keyless WebSocket took all streams of a process](bug-keyless-client-takes-all-streams.md)
- [Memory did not level off at the head](bug-memory-rises-at-the-head.md)
- [Workers and storage nodes exceeded their 512 MiB](bug-processes-exceed-memory.md)
- [A key got more than its quota after the cache was deleted](bug-quota-after-deleted-cache.md)
- [Slow readers took an API process to 8 GB](bug-slow-readers-exhaust-memory.md)
- [A worker grew behind a range that hangs](bug-spool-ignores-empty-ranges.md)
- [One key's reads of a view at old blocks starved the others, and were never refused](bug-view-builds-starve-other-keys.md)

### Secrets and keys

- [A login appeared in base64 in the log and the status](bug-encoded-secret-in-log.md)
- [An event's string forged log lines through a view's error](bug-event-text-forges-log-lines.md)
- [The login of `HTTPS_PROXY` could reach the log](bug-proxy-login-in-log.md)
- [The proxy received the keys of `websocket_url` and `portal_url`](bug-proxy-receives-provider-keys.md)
- [`restore` revived revoked keys](bug-restore-revives-keys.md)

### Refused SQL and reads

- [A steady, slow download of a calls table was cut off](bug-calls-export-cuts-slow-reader.md)
- [`WHERE chain = ...` on a calls table still needed the other chains](bug-calls-table-reads-excluded-chain.md)
- [`count_if(a AND b)` crashed the SQL process](bug-conjunction-crashes-sql.md)
- [A log filter ended after a poll that its client had read completely](bug-filter-ends-after-complete-poll.md)
- [`eth_getLogs` up to `finalized` was often refused on a chain with instant finality](bug-finalized-logs-refused-with-instant-finality.md)
- [A full disk aborted the export of a slow client](bug-full-disk-aborts-export.md)
- [Reads that never caught up with transaction fields or calls](bug-reads-chase-trailing-fields.md)
- [A repair of older logs ended a filter without `fromBlock`](bug-repair-ends-filter.md)
- [SQL refused `B'101'`](bug-sql-refuses-bit-strings.md)
- [`amount / 1e18` beside a computed DOUBLE was refused, and a view with it stopped `run`](bug-sql-refuses-double-operand.md)
- [One long string ended the paging of a view](bug-view-cursor-exceeds-url.md)
- [A view failed on the aggregates of a single block](bug-view-fails-on-partial-aggregates.md)
- [Unusual names and times stopped a view's copy, and some messages misled](bug-view-names-and-times.md)

### Tests that failed by chance

- [A test of call counts failed when its process paused](bug-hedges-in-call-counts.md)
- [The test of a planted bug failed by chance](bug-planted-bug-has-no-effect.md)
