# The promise checker

## The problem

The first checker passed over 400 faults with no violation. But it sent only equality filters on four fields, read only
JSON, selected only the identity columns in SQL, and never changed the config. A clean run said nothing about the rest.

## Checking answers across config changes

The expected rows depend on the config, and a version is an opaque hash.

| Option | Verdict |
|---|---|
| Take each version from the output of `chainfill apply` | Under faults the command fails although the change lands. On separate machines it also runs elsewhere than the recorder. Not built. |
| Ask `/sources` what each version contains | Trusts the system on what it should have indexed, and misses versions that are only ever pending. Not built. |
| Only the first config lacks events; every other version must have all | Chosen. The recorder needs the first version only. |

The first config lacks three sources, one event of a pool source, and a factory's first 5,000 blocks with the children
created in them. So a switch adds or removes whole sources and parts of existing ones.

## Can the new checks fail?

`test_checks.py` has a right and a wrong history for each. In addition, one line of the product was changed at a time,
under a one-minute run with a config change (seed 105):

| Planted bug | Violations |
|---|---|
| `to_time` is exclusive | 11, in pages, SQL and exports |
| `.lte` compares for equality | 17 |
| Arrow's timestamp is off by one | 35 |
| SQL decodes `int256` as unsigned | 17 |
| SQL labels unfinalized rows finalized | 25 |
| A pending config is activated at once | 4: the watermark falls |
| The stream sends no `config` message | 3 |

At first the unsigned bug gave 0. Filters and ranges were drawn independently, so many filtered answers were empty, and
there were few SQL requests. Half of the ranges now contain the event that the filter came from, and SQL asks twice as often.

## What it found

| Bug | Cause |
|---|---|
| `args.amount0.gte=-5` omitted every event whose `amount0` is unsigned, and so did an OR with one negative value | An operand outside a type's range dropped the event, not the operand. |
| The watermark of one node fell, from 22,433 to 22,417 | After a partition, one of the node's API processes had reached etcd again and another had not. Earlier runs had one process on each node. |
| `chainfill export` wrote another Parquet schema while a change of the source was pending | `/sources` listed the source twice, which the command took for two tables. |
| A stream lost an added source's events of one block | The cursor passed a block without events under the old config silently, and `config` did not say where the new one began. |
| Behind 1.4 s of latency the follower fell 140 blocks behind a chain of 0.25 s blocks | Not a violation. The run showed it because no head read was answered. |

## A clean run can be an empty one

Two runs checked almost nothing at the head. In one, 600 ms of provider latency with a reorg every 3 s let 4 head reads
through. In the other, nodes on separate machines ran without a bytecode cache, took 9 s to start, and never finished
the backfill between faults. Both showed 0.00 s as the latest answer from an abandoned branch, where a run that
exercises the head shows 3 to 4 s. Read that line and the count of `reorg` refusals before the count of violations.

## Logs fetched twice

After a crash, up to 110 saved events were fetched again, beyond those in flight. The guess was the overlap between
neighboring requests. Bisecting the simulator's counters by block (seed 103, four faults) showed two causes:

- The block at the edge of a saved range, with up to 106 events. The next request starts there, as a witness.
- 30 events in the chain's first 31 blocks, after each change of leader, which probes where the endpoint's history begins.

Nothing else inside a saved range was requested. A run without a fault repeated 28,948 of its 600,000 events.

At commit 2ec6109 the edge blocks no longer appeared, and the probe took 5 events. One run also repeated 23 single
events in the last 700 saved blocks. Their density suggests creation events that a discovery request took as witnesses,
but the counters are by block, so that was not confirmed.

## A long run without a verdict

Three deployments on separate machines recorded for 25 minutes each at commit 2ec6109. The check of a 3-minute rehearsal
had taken 19 s. These had not finished after 4 minutes, when the machines were released with the histories on them.
Copy the history off the machine, or read the verdict, before releasing it.

| Change | Gain |
|---|---|
| Bisect a branch's lineage | That lookup is 4 times as fast at 600 branches |
| Keep each branch's canonical time spans, instead of scanning all reorgs for each answer | 29.8 to 27.4 CPU s on a 6-minute history with 124 reorgs. The removed term grows with the square of the length |
| Bisect time filters, and filter the branches that an answer's candidate chains share only once | 27.4 to 18.2 s on the same history |

The guess was that the scan of reorgs dominated. The profile showed filters over the whole chain. A 14-minute history
of about 100,000 answers and 300 reorgs now takes 14 to 73 s.

## One schedule can't cover every phase

With a fault every 4 s, faults overlap, which finds bugs in recovery. But such a deployment answers only 1 to 30% of its
head reads. With a fault every 14 s, a live one answers 62 to 84%. The count by phase also showed that a run on one
machine, whose rate limit was meant to stretch the backfill over a third of its faults, had 1 of 47 there.

| Option | Verdict |
|---|---|
| One deployment passes through all phases | The switch lasts about a second and happens once. |
| The injector waits for the head after each fault | Needs agreement between machines that are being cut off, and hides slow recoveries. Not built. |
| One deployment for each phase, on fixed schedules | Chosen. A rate limit holds one in the backfill. In another, a burst of blocks precedes each fault, which puts 36 to 52 of 57 at a switch. |

## Repairs hid lost segments

A power loss that destroyed a saved segment would have passed: the first read gets a documented 503, and the blocks are
fetched again. Likewise a lost commit could hide behind the next rise of the branch epoch, which comes every few seconds.
The recorder now stops the provider whenever all nodes are down, and the finalized block may fall only with a new `last_error`.

| Planted bug | Violations |
|---|---|
| Garage's `data_fsync` and `metadata_fsync` are off, under power losses of all nodes | 2 of 2 audits |
| `anchor_block` is ignored (one minute, seed 704) | 8 |
| CSV omits the first row of each batch (the same run) | 5 of 6 files |

## The long runs

Each had 9 to 11 deployments of four virtual machines, for 14 minutes.

| Commit | Faults | Reorgs | Answers | Violations |
|---|---|---|---|---|
| Shortly after f260e1a | 821 | 2,860 | 900,023 | None |
| a187fd7 | 888 | 3,207 | 1,033,484 | 1: a valid query got 400. Whether a value was in range depended on the order of the `args` filters |
| 5514023 | 882 | 3,197 | 1,023,421 | 1: a backfill reached the head about 127 s after the faults, where 120 s are allowed |
| cd7bff3, with the same seeds and one more deployment | 935 | 3,478 | 1,090,526 | None |

They and the short runs between them also found:

| Finding | How it showed |
|---|---|
| A query was answered under the old config 15 ms after that node's status had shown the new one | A new check, with two API processes on the node. The system was changed, and the check has no allowance. |
| A provider that was silent for 5 s stopped the head for 20 s | The longest gaps between head reads. It is now under 1 s after the outage. |
| `chainfill export` hung when its server lost power | One history had no exported file. A command that hangs is now a violation. |
| A lagging endpoint beside a failing one stopped the watermark for 18 s | The longest gaps between head reads. |
| An honest endpoint was marked as omitting logs, so ranges were asked up to six times | The stall reason at a187fd7, where that backfill passed with 40 s to spare; the violation at 5514023. It has not recurred since the recent canary is compared by block hash. |
| A nearly empty chain under a 200-block cap and 20 calls a second saves little between faults 14 s apart | Its watermark was at 11 to 29% of 2 million blocks after 14 minutes in the first three runs. At cd7bff3 it took 69,000 to 80,000 calls in its last term, where one pass is 10,000. Not solved. |

The recorder itself hung once: in Python 3.11, `asyncio.wait_for` drops a cancellation that arrives with the result.

### The run at cd7bff3

**No violation** in 935 faults, 3,478 reorgs, 217 provider outages and 68 config switches, with the source of commit cd7bff3.

Eleven deployments ran side by side for 14 minutes from their first start, with seeds 850 to 859 and 870. Each had three
3-core virtual machines and a client machine. Only faults that found something to act on are counted.

| Deployments | Faults | Reorgs | Answers checked | Head reads answered | Reorgs not rolled back in 5 s | Latest request to get an abandoned block |
|---|---|---|---|---|---|---|
| 3 live: plain, with two faulty providers, and with six chains of which two were recorded | 171 | 1,171 | 455,782 | 76% | 39 | 3.9 s |
| 2 with a switch before each fault | 114 | 680 | 176,907 | 23% | 11 | 3.7 s |
| 3 held in the backfill by a rate limit, under a result cap or a range cap | 165 | 843 | 269,108 | 1% | 0 | 2.9 s |
| 2 with overlapping faults, one of them with faulty providers | 425 | 535 | 109,663 | 14% | 10 | 3.6 s |
| 1 with `--audit-crashes`, under power losses, partitions and clock jumps | 60 | 249 | 79,066 | 24% | 4 | 3.5 s |

The first eight had a fault every 14 s, and the next two about every 4 s. Each deployment lost the power of all nodes 3 to 14 s
after its first start. Every kind of fault hit each role that it applies to in each phase:

| Fault | Backfill | Switch | Live |
|---|---|---|---|
| SIGKILL | 74 | 43 | 77 |
| SIGSTOP | 72 | 47 | 61 |
| Empty or old disk | 55 | 36 | 47 |
| Full disk | 19 | 8 | 17 |
| Flipped bits | 13 | 11 | 17 |
| Two-way partition | 30 | 11 | 20 |
| One-way partition | 36 | 8 | 25 |
| Clock jump | 40 | 26 | 42 |
| Power loss of one node | 23 | 7 | 21 |
| Power loss of all nodes | 25 | 8 | 16 |

In the final audit, the slowest deployment finished its backfill in 51 of the 120 s.

## Operations

Until here the truth was fixed: a block's events never changed. A repair needs a store that is wrong first, and no promise
covers what a consistently wrong provider served.

| Option | Verdict |
|---|---|
| Model each wrong version of the store as a branch | A repair replaces segments one by one, so any mixture is legal. Not built. |
| Check nothing until the repair returns | Hides what a repair does to other rows. Not built. |
| Exempt only the 16 faulty blocks and the children that they create | Chosen. Each row carries an id of its address. Counts and SQL sums can't be split, and are not checked meanwhile. |

The wrong rows get in through `repair` itself, with the provider at fault, so both directions are exercised. A consumer that
is told of neither change ends with a right copy. So a second set of consumers starts between the two. Copies are compared
after each operation, because the next config change rolls them back to block 0 and would heal them.

Garbage collection waits an hour. The checker replaces that constant with 3 s in every process, since no user needs an option for it.

| Planted bug | Violation |
|---|---|
| Only reorgs reach consumers | Poll, stream and anchor copies are wrong after `apply` and after `restore` |
| A repair keeps the child set | The copies have a false child's events |
| Every other history is accepted | Answers have the other network's rows |
| Every object counts as garbage | Saved blocks are unreadable without the provider |
| An empty replica is healthy | The same, after three replacements. The product had this bug when the check was written |

| Finding | Outcome |
|---|---|
| An anchored range was answered under a pending config. When that was canceled, the copy kept 708 rows of it | Anchors read only the active config |
| A stream that reconnected between `rollback` and `config` never got the second | The rollback's id keeps the old config version |
| A factory address without logs rolled every cursor on its children back to block 1 | The rows of both configs are compared |
| A URL served another network for about 0.2 s during a repair, between two checks, and four foreign creation logs replaced the right ones | A repair changes rows only if two fetches agree. Refusing a repair that changes a block's hash would also refuse the one that removes such logs |
| `prune --wait` did not return in 120 s with a fault every 9 s, since each new leader started its grace period again | The grace period continues across leaders |
| Foreign creation logs were committed just after a switch of 2.4 s that the leader had seen | An exclusion stops neither prefetched permits nor calls that name the endpoint; which of them it was is not known. Uncommitted fetches are discarded again when the endpoint returns |
| A descending cursor ended with 441 events missing, once in 118,000 answers | A repair of other sources had lowered the watermark, and the cursor's tag was resolved below its position. It now waits |

| Whole round of `operate` | Operations | Faults | Reorgs | Answers | Copies | Violations |
|---|---|---|---|---|---|---|
| 5321d1e, seed 41 | 52 | 71 | 243 | 117,987 | 384 | 1: the descending cursor |
| 4fea74d, seed 42 | 52 | 75 | 235 | 120,176 | 384 | 46, after the foreign creation logs |
| b71d538, seed 51 | 50 | 74 | 237 | 119,601 | 368 | None |

After the switch of 0.2 s, the first response was to make each switch last 1 s. Seed 42 ran that way and failed all the same.

Two runs of `operate` and one of `run --isolate`, with three nodes on one machine, then had no violation twice:

| Commit, seeds | Operations | Faults | Reorgs | Answers | Copies | Objects collected |
|---|---|---|---|---|---|---|
| dc98560, 61 to 63 | 48 | 97 | 271 | 136,358 | 360 | 334 |
| 57b040b, 71 to 73 | 30 | 68 | 175 | 94,796 | 248 | 97 |

## The sink, and five nodes

With three storage nodes each has every segment, so no query or repair depended on which nodes hold one. Deployments now have five,
of which three run etcd. The `lookup`, `task` and `index` processes are killed and paused like the other roles. SQL readers also
use `CHAIN.events`, `ORDER BY` with `LIMIT`, and a `GROUP BY` with `last` and `count(DISTINCT)`, since each is split differently.

| Check of the PostgreSQL copy | Verdict |
|---|---|
| Only at the end | Misses a mixed snapshot, and a later config change heals a wrong table. Not built. |
| All rows of every snapshot | The recorder's one core would checksum 60,000 rows or more twice a second. Not built. |
| The rows of the last 300 blocks and each table's count; all rows in an audit | Chosen. |

The sink restarts on a random server. Its faults are suspended during an audit, because a restart would hide a sink that is stuck.

| Finding | Outcome |
|---|---|
| The sink advanced `updated_at` while its server could not confirm the head, so it declared abandoned rows current. Found while writing the check, and reproduced by a provider outage | `updated_at` stops until the blocks are confirmed |
| A SQL aggregate over an empty range got a 500 (`operate`, seed 81) | Already fixed in ce22dac |
| In that run one `repair` did not return in 120 s, with a fault every 8 s, two changes of leader, and a load average of 240 on 32 cores. The 379 wrong answers, counts and copies all came after that timeout | Not solved. Its 16 blocks lay in a record of 28,000, which has to be fetched twice, and each new leader starts the repair again. The checker's 3 s of garbage collection also made slow uploads too old to commit |
| `ORDER BY` with `LIMIT` on `CHAIN.events` got a 500 while all `lookup` processes were paused (`operate`, seed 84, once in 210,442 answers) | The error named two block hashes for one log, which suggested a stored abandoned block. But the query's first pass skips the hashes, and a merge of two copies compared their undefined bytes. Already fixed in 6a5e4fd |

### Review of the exemptions

A model that had written neither the checker nor the product read each exemption for repairs and restores.

| Exemption | Verdict |
|---|---|
| No count or SQL sum is checked during a log fault | Too wide. Now only if its range can have an affected row |
| A rollback may give any documented reason | Too wide. `restore` now needs an earlier restore. `repair` also follows damaged segments, so it needs no command |
| The ancestor of a rollback is checked only for reorgs | Sound. One that is too high leaves a wrong copy, and one that is too low breaks `CONTINUES` |
| A cursor's `to_block` may move during a repair or a restore | The new end is still checked. The manual promised this only for reorgs, and was corrected |
| The finalized block may fall during a repair, if `last_error` is set | Kept. An old `last_error` is enough, so a commit that is lost during a repair shows only in other checks |
| False children are learned from the indexer's own answers, and stay exempt in later log faults | Kept. Only the simulator's false logs have such an index, and copies get no allowance |

### The run at 26a4eea

**No violation** in 1,196 faults of nodes, 528 of the sink or its database, 2,356 reorgs and 93 config switches.

Fifteen deployments ran side by side with seeds 1000 to 1014, and had faults for 7.5 minutes from their first start. Each had five 2-core
virtual machines and a 3-core client machine. A chain had 60,000 events, or 200,000 where the backfill was held. Process and disk faults
followed each deployment's seed. All shared one schedule of 11 power losses, 8 partitions and 10 clock jumps.

| Deployments | Faults of nodes | Reorgs | Answers checked | Sink snapshots | Head reads answered |
|---|---|---|---|---|---|
| 2 live, with a process or disk fault every 10 s | 141 | 302 | 179,174 | 1,492 | 66% |
| 1 with two faulty providers | 71 | 151 | 61,512 | 560 | 47% |
| 1 with 300,000 events | 71 | 142 | 77,704 | 658 | 61% |
| 2 with a burst of blocks every 10 s | 138 | 401 | 152,061 | 1,345 | 53% |
| 2 held in the backfill by 8 calls a second | 138 | 315 | 148,171 | 1,466 | 4% |
| 3 with a fault every 4 s | 346 | 442 | 164,703 | 2,266 | 36% |
| 2 with a fault every 4 s and faulty providers | 233 | 303 | 121,652 | 1,474 | 39% |
| 2 with `--audit-crashes`, under the shared schedule only | 58 | 300 | 196,510 | 1,537 | 68% |

| Fault | Backfill | Switch | Live |
|---|---|---|---|
| SIGKILL | 28 | 55 | 181 |
| SIGSTOP | 25 | 52 | 173 |
| Empty or old disk | 13 | 27 | 101 |
| Full disk | 4 | 10 | 35 |
| Flipped bits | 7 | 9 | 41 |
| Two-way partition | 13 | 7 | 85 |
| One-way partition | 2 | 4 | 9 |
| Clock jump | 20 | 23 | 107 |
| Power loss of one node | 12 | 17 | 61 |
| Power loss of all nodes | 10 | 18 | 47 |

The latest request to get an abandoned block was sent 3.9 s after its reorg. The crash audit ran 4 times for the 10 power losses of all nodes
in its two deployments; why not more often was not examined. `operate` ran with seeds 1020 to 1023, 1025 to 1027, 1030 and 1031.

### The run at 1d27589

The source then changed by three lines, so the run was repeated with seeds 1100 to 1117: 18 deployments for 5 minutes. Ten had a fault
every 4 s, one was held in a backfill of 100,000 events, and none had the large chain. All shared 6 power losses, 8 partitions and 7 clock jumps.

**No violation** in 1,100 faults of nodes, 423 of the sink or its database, 1,928 reorgs, 841,230 answers and 8,801 sink snapshots.
Only 45 of the nodes' faults fell in a backfill, and 227 at a switch. Three runs of `operate` on one machine (seeds 1120 to 1122: repairs,
other networks and restores) had no violation in 32 operations and 112,496 answers.

## Few answered head probes

Two runs with `--derived` on an overloaded machine had only 8 to 13% of their head probes answered. A probe asks for `latest` with `timeout=0`.
These runs had `--fault-count 6 --node-count 3 --no-other-chains` and three shared cores, and no violation.

| | Answered in all | Between the faults, without a rate limit |
|---|---|---|
| Without `--derived` | 1,750 of 3,428 | All of 1,061 |
| With it, two runs | 920 of 4,028, and 879 of 3,287 | 674 of 725, and 465 of 497 |

The share is that of the workload. The refusals between the faults are new blocks whose transaction fields are a round trip away, for which a request with a timeout waits.
Nearly all others fall into the backfill, the faults, and the two phases at 30 calls a second, in which a burst of 577 blocks or a reorg of 157 takes 20 to 50 s of the provider's whole rate.
With derived data, the first phase ended about 30 s later. The likely cause is that its calls reach the limit, and a learned limit is given up only slowly once the provider has lifted it. That was not traced.

## The check of 0.2.0

A model that had written none of the code listed the manual's promises, and compared them with the checker.

| Promise | Check |
|---|---|
| Completeness, order, durability, labels, the 5 s, cursors, streams, anchors, the sink, filters and subscriptions, transaction fields, calls, views, repairs and restores; assurance levels that only rise | Existed |
| The watermark has the `required_assurance` | Added. `ignore_required_assurance` gave 45 violations |
| A query sees its node's last status | Added. `resolve_previous_watermark` gave 16. Removing only the wait for another API process gave none in 25 s, so the check is too coarse for that race |
| A revoked key stays refused, also after an old disk or an upgrade | Added. `serve_revoked_keys` was reported on all three servers. The first planted bug was in the command, which does not get the nodes' environment |
| Each segment has a copy in each zone, and the others go on without one | Added. `ignore_zones` was reported |
| An upgrade during a backfill, with keys and an applied config; an old node's restart | Added to `tests.upgrade` |
| Reads are answered while nothing fails | Reported, not demanded: the promises allow refusals |
| `portal_url`, `websocket_url` | Added as options |
| A source's `filter` and `end_block`; saved ranges are not fetched again; quotas | Left to their own tests |

These four planted bugs are not part of the suite. Each was passed as `planted_bug` to `start_scenario` or `start_operations`, for about a minute.

### What it found

| Finding | Cause | Outcome |
|---|---|---|
| A poll consumer got 503 `incomplete_range` for over 5 minutes, on every server, with `transaction_frontier` at the head | Its cursor was inside a range at a config switch, and so kept the old config. The leader no longer fetched that config's transaction fields | Such a cursor moves to the new config, with a rollback if its events differ. Fetching for retired configs would need their runners, and `prune` deletes their rows anyway |
| With one healthy node, `latest` was refused for 8 s after a reorg during a catch-up: 4 of 24 trials under `"proven"` | A head that a worker had reported counted as a return at the next poll, and two of those mark a gateway. The first guess was `FIRST_BREAK_SECONDS`, which is also 8 s | It counts only if a lower head was polled in between. 0 of 20 trials. The share of answered head probes showed it, not a violation |
| `latest` was one block below the status's watermark for 0.5 s, in a test of the suite with the new check | The block was appended, but not confirmed yet | `latest` waits for the confirmation |
| `event_count` was null for 3.5 s without a config change | Under `required_assurance` the watermark lay inside a segment that was damaged on all replicas | A refusal that the manual lacked. The manual and the check now allow it, for the same 60 s. A second model reviewed that |
| A traceback in the log | A shared read of streams failed after they had all ended | Fixed |
| The recheck's task fails after eight blocks in a row that exceed the result cap | The endpoint seems to lack them | Left: the next task goes on, and 200 such blocks took about 30 s |

### The runs

All ran on one shared 32-core machine. The faulty endpoints are `lagging,html-errors,unordered` and `item-errors,cut-bodies,head-empty`.
The shares are of the reads outside faults. Other reads include ranges above the watermark, which the readers request on purpose.

| Commit, seed | Run | Faults, with the sink's | Reorgs | Answers | `finalized`, `latest`, other reads answered | Violations |
|---|---|---|---|---|---|---|
| 1af817a6, 5172 | `run --isolate --derived`, faulty endpoints | | | | | No verdict. At a load average of 260, no `apply` ended within 20 s, and the assertion lost the ground truth. That is now a recorded violation |
| a26e4699, 360480148 | `backfill-early-takeover` | 19 | 7 | 21,728 | 100%, 100%, 96.8% | None |
| 770680a2, 15576 | `run --isolate --derived --zones --websocket`, faulty endpoints | 75 | 108 | 137,882 | 100%, 67.9%, 93.7% | 1: the cursor |
| a0094339 with the cursor's fix, 21843 | `operate --derived --zones`, six nodes, 11 operations | 94 | 105 | 208,583 | 100%, 86.7%, 95.6% | None |
| 857e3169, 22699 | `run --isolate --profile portal --required-assurance rechecked`, 270,000 events | 42 | 82 | 107,251 | 100%, 93.3%, 99.0% | 37 statuses with the null count |
| b7422a93, 21017 | `operate --only lose_zone --zones --required-assurance proven --websocket`, seven nodes | 11 | 33 | 52,558 | 100%, 14.3%, 80.9% | None. Its 15 s outside faults fell in two stalls like the false gateway's; the chain had also returned to an earlier branch |
| b7422a93, 922902005 | `backfill` | 22 | 6 | 30,687 | 100%, 100%, 97.0% | None |
| 0f79e469, 24088 | `run --isolate --derived --zones --websocket`, faulty endpoints | | | | | Stopped for the final runs, so its answers were not checked. 1 failed audit: see below |
| 552b2930, 23187 | Final: `run --isolate --fault-count 9`, faulty endpoints | 40 | 73 | 72,770 | 97.5%, 28.4%, 90.4% | None |
| 552b2930, 18212 | Final: `run --isolate --fault-count 9 --derived --zones`, with 300 calls a second instead of 30 because of the first open point | 40 | 82 | 73,250 | 100%, 84.7%, 98.6% | None |

### Open

The run at 0f79e469 had a load average of 110. Neither observation was repeated, so neither has a test.

- The recheck had not started 120 s after the chain went live, which failed that audit. Both derived frontiers stood still too, and moved only after the limit of
  30 calls a second and the leader changes below had ended. The head, with four blocks a second and their transactions and calls, probably took the whole rate. The check is unchanged.
- For 2 minutes after the last fault, the checked chain got a new leader nine times, and its watermark stood still. No leader logged a handover.
  The intervals fit `BALANCE_RULES`. A guess: a coordinator's load includes its wait for a core and is divided among its chains by their work,
  so a chain that makes no progress looks light and is the one to move, which restarts its catch-up.
