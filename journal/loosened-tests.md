# Tests that had been loosened

A review listed the bounds and exemptions that were widened after they failed. Each is strict again, or has its reason here.

## Bounds

| Test | Loosening | Now |
|---|---|---|
| `test_apply.py` | No saved event was read again; then up to 8 audit windows | Zero cannot hold beside an audit, which compares unfiltered queries with filtered ones, and the simulator counts by block, not by request. `test_saved_source_reads.py` tells the requests apart: none with the saved source's address and topic spans more than a probe's 3 blocks. The bound on the audit's windows stays |
| `test_discovery_repair.py` | Counted distinct blocks, so repeats were unbounded | The same new test bounds the repeats: at most two probes for each request of the added sources (measured: 37 for 32 or 33) |
| `test_density_forecast.py` | +0.06 calls for each full response, from +0.05 | +0.05 again. Its seed gives 0.019 and 0.023. Of seven other seeds, two give 0.053 and 0.061; it is a figure of speed, so nothing was tuned |
| `test_scan.py` | 3 reads for a cold lookup, from 2 | The old bound relied on a footer that the index merge had cached, and the merge no longer caches footers. The test now also requires what its name says: all reads are of one segment |
| `test_sentinel_events.py` | 2.7 calls for a sparse range, from 2.5 | Stays. The second vote on a sparse range is the fix of a silent loss ([sudden-faults.md](sudden-faults.md)) |
| Header calls for timestamps | 1.2 times the blocks with events, from those blocks plus 50 | The old test counted one worker's calls, and workers no longer fetch timestamps. The new one includes a kill, head polls and the audit. `test_timestamp_rules.py` has the strict form: exactly one header for each sparse block |

## The provider campaign

| Loosening | Now |
|---|---|
| An omission affects at least 5% of its range, on a chain of 10,000 events or more | `--rare` draws omissions of 1 to 51 blocks, also on chains of 100 events, and requires the exact digest after the block check. No check before the watermark [can find them](bug-faults-between-samples.md) |
| It never comes with the setting that hides it | Stays for persistent faults: if no route shows a log, the provider answers like an honest one of another chain. `--head` draws trailing logs without blooms, block receipts or unfiltered queries |
| The digest ignores indexes where two numberings exist | Stays. Either is right for each block, so no single digest is. The order and all other fields are compared |

## Off by default

The suite runs all 1,000 seeds of the coordinator simulation, and all nine planted bugs. Tests still skip where a program or the recorded
responses of real providers are missing. Those responses are third-party data, and are not part of the repository.

## Exemptions of the promise checker

| Exemption | Now |
|---|---|
| The finalized block may fall during a repair with any old `last_error` | It needs a new `last_error_time`. The first run with that rule failed: the watermark had fallen below blocks that were found to have wrong logs, as P1 requires, which is no rollback. So it may also fall with the watermark while a planted log fault lasts |
| `event_count` may be null for good after one config change | For at most 60 s in a row on one server |
| `/rpc` error -32602 always passes | Only if some branch, or the config that may be active, lacks the event that the request was made from. Likewise -32005 needs over 10,000 results |
| A `repair` rollback needs no cause | It needs an earlier repair, restore, prune or disk fault, or a provider that gave a wrong response in the run |
| No process fails during a restore, a disk replacement, garbage collection or a reroute; no `drain` | Single processes are killed and paused during each. The new `drain` operation erases all disks but one while the provider is down. (Erasing the drained disks and only one more passed even with the `drain` command left out) |
| The rows of a log fault, and aggregates over them, are unchecked until `repair` returns | Stays. The fault is planted through `repair`, which believes the provider, so those rows have no single right value meanwhile. Copies get no allowance, and everything is checked once `repair` has returned |
| False children are learned from the indexer's answers | Stays. Only the simulator's false logs have such a log index |

The checker still leaves quotas, fair sharing, revoked keys, SQL joins, SQL across chains, `export --sql`, the watermark's fall after an audit and an existing
etcd or bucket to their own tests. Its runs on separate machines were not repeated, and `operate` has never run there.

## Second check

A review (a model) that wrote none of these tests checked the tables above, and every test that changed from b550dd0 to 3912395.

| Change | Verdict |
|---|---|
| `test_apply.py`, `test_discovery_repair.py`, `test_scan.py`, `test_sentinel_events.py`, header calls | Justified, but weaker than at first. `test_saved_source_reads.py` has no crash or reorg, and the exact header count is a unit test's |
| `count_rollbacks` for `branch_epoch` (1e172e5) | As strict: the metric counts each rise of the epoch |
| The API process may exit before it is killed (4761450) | As strict: it must still refuse the empty store |
| `test_endpoint_stuck_on_a_fork_loses_to_one_that_advances` mines past the fork | Justified: the old case required the rollback that [was the bug](bug-late-endpoint-continues-abandoned-branch.md). The bound of 30 s now has `test_stuck_fork.py` |
| Workloads replaced in `test_late_logs.py` (5c9a006), `test_trailing_index.py` (c24f0d6, two) and `test_block_check.py` (94d8caa) | **Loosened.** The earlier cases pass, and run again beside the new ones |
| A long step's recount may end at block 99, not 100 (5c9a006) | Justified: the head block is now compared with its receipts. Another test requires all its logs |
| Expected failures that were rewritten with their fixes: founding tokens, a disk from before a restore, a revoked key, `blockHash`, the log offset after a restore | As strict. Their replacements run real processes |
| `prune --inherited` of format 2 keeps an object that the expected failure required to be deleted | Justified: its owner is unknown |
| The checker's exemptions | Narrower, but for one new one: during a planted log fault, the finalized block may fall with the watermark by any distance and without a `last_error`. Justified by P1. The epoch must still rise |

## Third check

A review (a model) that wrote none of these three changes checked them.

| Change | Verdict |
|---|---|
| `test_simulation.py` ran 340 steps, from 300, after a group of seeds had only 10 rollbacks (335dade) | **Loosened.** The count is noise: a new command shifts the random numbers, and all 1,000 seeds had 141 rollbacks before and 137 after. But so few test little: with 300 steps, 500 seeds no longer detected the removal of `check_branch`. Each seed runs its 300 steps and its catch-up again, and then 100 more steps from the live state. That group has 132 rollbacks, and each operation must occur over 20 times instead of 10 |
| `test_stopped_backends.py` waits for 16 more polls (af5365d) | As strict. The first poll after a start sends 16 samples, which the old count of 8 would have taken for polls. Timeouts and assertions are the same |
| `test_extended_source.py` without the block check (7ce5f83) | Justified: the check reads saved blocks by design once a term has lasted a minute |
| The same test with a provider that demands addresses | **Loosened.** It no longer covered scans by topics. Both providers run now. With scans, only exceeding the old bound on repeated events is an expected failure, after all other assertions have passed. That race is open |

## Check of the replacements

A review (a model) that wrote neither compared two replacements of the third check with their versions at b550dd0.

| Change | Verdict |
|---|---|
| The invariants of `test_simulation.py` (d438bb7) | Stricter. The model, the first 300 steps, the catch-up and their checks are the same, and 100 steps and a second catch-up follow. It runs 1,000 seeds instead of 125 |
| Its bound of over 20 for each operation, in both phases together | As strict. The 125 seeds of b550dd0 still meet the old bound of over 10 in the first phase alone: the lowest count is 20. The second phase raises their rollbacks from 21 to 153 |
| Its planted bugs, which also get the second phase | Justified, but with little margin. The first phase alone misses the removal of `check_branch` in all 500 seeds, and with both, seed 414 is the first to detect it. A change that shifts the random numbers may fail this test again |
| `test_extended_source.py` without the block check (7ce5f83) | As strict: b550dd0 had no setting for a block check. The other two tests of the file lose it too, so its crash and reorg run without one |
| The same test with both providers (a3d8e5a) | As strict with the provider that demands addresses. **Weaker** with scans by topics, the only provider at b550dd0: any number of repeated events is an expected failure there. That is an open bug in the README's known issues, and not a fix. The other assertions still apply. All four cases passed in one run, with no expected failure |

## Fourth check

A review (a model) that wrote none of these four changes checked them, and ran the earlier form of each test on the new code.

| Change | Verdict |
|---|---|
| `test_node_with_an_ephemeral_directory_makes_and_reverts_edits` became an expected failure (dbe8408) | **A regression, not a wrong test.** Its steps and assertions are the same, and all 3 cases fail. It is [the cost of a fix](bug-ephemeral-status-removes-sources.md) for removed sources, which is the worse bug. The mark is strict, and the README lists the issue |
| `test_only_the_first_start_after_a_restore_removes_nothing` makes its last edit on a kept directory (dbe8408) | **Loosened** for new directories: those 2 of its 4 earlier cases fail. They required a removal from a new directory, which is the open bug above and has that expected failure. The test still shows that a start on either kind of directory ends the restore's protection |
| `test_config_of_the_first_release_is_migrated` loads its store without a restore (dbe8408) | As strict for an upgrade in place, but **loosened** for a restore, where 2 of its 5 earlier cases fail. "edited" required the removal that was the bug, and a new test requires the opposite. The other four had no replacement, and now run as `test_restored_config_of_the_first_release_is_migrated`. Three expect what they did. A rotated key is now added beside the applied one, [a recorded cost](bug-restore-reverts-released-key.md) |
| `test_inherited_prune_keeps_the_objects_of_the_originals_original` also clears `original_namespace` for format 2 (6dd9994) | As strict. Format 2 (f1caf36) has neither field, so the earlier setup, which now fails, built a state that no release wrote. The expected keys and the case of format 3 are the same |

## Fifth check

A review (a model) that wrote none of these changes read every edit of an existing test since dc06a7a, and ran earlier forms on the new code.
Edits that are not listed only add cases or assertions, remove an `xfail` or a skip, or move a test unchanged.

| Change | Verdict |
|---|---|
| `test_longer_abandoned_branch_that_was_never_stored_is_not_served` slept 4 s before its read (3d15770) | **Loosened** without need. In 4 runs the last abandoned event was served after 3.9 s, and the read comes after 7.5 s. The sleep is removed |
| Three tests of `test_follower.py` expect no confirmation of a longer branch beside the abandoned head (3d15770) | Justified, and a recorded cost in availability. The earlier forms fail: they required a confirmation on the polls that a stopped backend's longer branch gives too. The new ones require it after the branch grows. The added test now also requires that the abandoned head confirms nothing |
| The tests of header counts and of queries ahead of the frontier set `timestamp_rules` (27e1c70) | Justified: they test the rules, with the same bounds. 3 of their 4 earlier cases fail, which is [the cost of the new default](bug-timestamp-rules-by-chain-id.md): 11,716 headers instead of under 1,000, and a time filter that is refused after 60 s |
| The repair of timestamps sets it too | **Loosened** for the default config, where it passes. Both run now |
| The `private_network` cases of `test_chain_assumptions.py` were not edited | **Loosened** by that default: they no longer reached the check of block 0. They now also run with `timestamp_rules`. The `fork` cases pass only because the rules are off |
| `stored_chain.py`, `test_genesis_check.py` and `benchmarks/timestamp_lookups.py` set it | As strict: they keep the behavior that they had. The rows `timestamps-fixed` and `timestamps-slots` of `benchmarks/provider_floor.py` had been missed, and set it now |
| The simulation's new action `abandon_undelivered_record` (f17b4cd) | Stricter. Of 500 seeds, 7 detect the removal of `check_branch` and pass with it. None does with the earlier model |
| The checker rejects a `last_error` that a server has shown before (3185f16) | Stricter |
| The bound on repeated events is an assertion for both providers (2b16319) | Stricter: it is as at b550dd0 again |

## Check of two call budgets

A review (a model) that did not write 96b32a0 checked its edit of `test_sentinel_events.py`. Verdict: higher limits are justified by
[the fix's cost](bug-cap-that-drops-inner-logs.md), but they were **looser than it needs**. The tests subtracted 1.5 calls for each response
with a suspect count, up to 74 of them. The code under test determines that number, so a needless call with such a response lowered the result.
Both tests count all calls against a constant again, with the same seeds and workloads.

| Test | Limit before | At 96b32a0 | Calls in 12 runs | Reviewed limit |
|---|---|---|---|---|
| `test_an_empty_range_costs_less_than_three_calls`, with other contracts | 750 | Up to 861 | 771 | 786 |
| The same, without | 1,620 | Up to 1,731 | 1,613 | 1,620 |
| `test_witnesses_that_exceed_the_result_cap_are_dropped` | 900 | Up to 1,011 | 950 or 951 | 966 |

That fix was then undone, and the tests have their earlier limits again.

## Check of the skips and of the promise checker

A review (a model) compared the sections "Off by default" and "Exemptions of the promise checker" with the code.

| Subject | Result |
|---|---|
| An old `last_error` | It was compared only with the previous status, so one that returned counted as new. Now it must be new to that server |
| A null `event_count`, and -32602 | As described |
| Nine planted bugs | The suite runs all, without a switch: four in `test_cluster_faults.py`, five in `test_operations.py` |
| Process faults during a restore, a drain and a disk replacement | **Only `operate` had them**, and the suite never ran the checker's `drain`. `test_promises_hold_while_processes_fail_during_an_operation` now kills a storage process, a coordinator and a worker, where they run, and pauses an etcd member during each. It requires that a fault happened, which showed that `drain` drains nothing on three nodes, so it has five. Only `operate` kills etcd members there |
| Skips without Chromium, PgBouncer, Node.js or curl | None with `CI` set. The last two were still possible |
| The skip without Landlock | Stays. It is a feature of the kernel, which no test can install |
| The skip without recorded responses | Stays. They are third-party data |
| Quotas, fair sharing, revoked keys, joins, SQL across chains, `export --sql`, an existing etcd or bucket | Still left to their own tests, such as `test_access.py`, `test_admission.py`, `test_sql.py`, `test_engine.py`, `test_export.py` and `test_node.py`. They are not checked under the checker's faults, and neither is the watermark's fall after an audit |
| Few faults in a backfill, and no large chain, in the last run | One more `run` on one machine, with three nodes, seed 1200, 300,000 events and 8 calls a second: 63 faults, 42 of them in the backfill, 96 reorgs, 24,979 answers, no violation. It is smaller than the runs on separate machines, and has no power loss |

Not done: the suite on 2 cores, `operate` on separate machines, why the crash audit ran 4 times for 10 power losses, and a digest above the watermark after a power loss.

Another review (a model) confirmed the rows on `last_error`, the planted bugs, the process faults and the skips in the code, and repeated none of the runs. One more skip exists: `test_heap.py` needs glibc.

## Sixth check

A review (a model) that wrote none of these changes read every edit of an existing test or campaign from a82ab7a to 6e342a9, and that of `test_hidden_blocks.py` in ce870f1.
Edits that are not listed only add cases or assertions, remove an `xfail`, move a helper or follow a changed signature.

| Change | Verdict |
|---|---|
| `test_extended_source.py` exempts the logs of checks for a hidden cap (1366d7e) | **Looser than needed**: the code under test set the exemption. It is now at most 30,000 logs. The most in 40 applies was 20,177 |
| `test_witnesses_that_exceed_the_result_cap_are_dropped` exempts 1.5 calls for each such check (1366d7e) | **Looser than needed**, likewise. It now exempts [the recorded cost](bug-cap-that-drops-inner-logs.md) of 77 calls, for a limit of 977. 87 runs took 949 to 965 |
| 256 more calls for the bloom sample (9f35dcf) | [A recorded cost](bug-pruning-without-index-gaps.md), but **looser than needed** in four tests with a range cap, where the sample can be smaller: 80 calls under a cap of 20 blocks. They now exempt only its actual calls, up to 256 |
| `provider_faults.py --honest` imported that number from the source (9f35dcf) | **Looser than needed.** It is a literal now. Dense chains, which take no sample, still get it |
| 2,048 headers and their windows, or 40 calls for a bisection, in the search for the last log (9f35dcf) | Justified by the cost in docs/providers.md. The search takes exactly that many, and the bisection 37 |
| Ten tests expect a confirmation 30 s after a conflict, not one block (986ef36) | [A recorded cost](bug-lagging-node-outvotes-shorter-reorg.md): the earlier forms of the eight follower tests fail. But **looser than needed**, since they imported the 30 s from the source. The tests have their own constant now |
| The expected failure for a rollback by a delayed endpoint was replaced (986ef36) | **Weaker**: it still fails, and the replacement forbids only the confirmation. Justified, since P4 demands no more. The wrong answer after 30 s has its own expected failure |
| That for a stopped backend after a reorg below finality was replaced (986ef36) | Justified. It still fails, but the replacement requires the dispute that refuses those blocks, in four cases |
| The test of frequent stray logs has another provider (ff96eb9), and that of several address lists lost its `xfail` (48c0fe8) | Justified, but what remains of each known issue had no test. An endpoint that ignores topics, and over 16 filters, are expected failures now |
| `test_head_range_over_the_result_cap_is_halved`: under 14 calls, from 12 (1366d7e) | Justified: one inner query for each half. It takes 13 |
| `test_constant_log_rate_costs_less_than_three_calls_per_range` (1366d7e) | Stricter for each range. The earlier form passes too |
| A third filler block in `test_repair_isolation.py` (1366d7e) | As strict. The case of a shared segment still fails on a82ab7a |
| Half of the campaign's sudden hidden caps cut by contract (1366d7e) | As strict: a harder fault, from a separate generator |
| Two follower tests end an inherited dispute after 30 s or 10 s, not at once (6e342a9) | [A recorded cost](bug-deep-reorg-predates-leader.md): the earlier forms required the bug. Both times are constants of the tests, which also require the dispute at first |
| `test_hidden_blocks.py` (ce870f1) | As strict. The extracted helpers build the same chain and make the same assertions |

Nineteen new tests ran on the source of a82ab7a, with their references to new modules removed. Each failed with the symptom of its bug, in at least one case.
Those of d17e21e got no refusal in 27 cases, and in that of 629edff the sink exited with `column "xmin_argument" specified more than once`.

No promise of P1 to P4 changed. The limit of "A URL serves another network" is wider: under the default depth, any history with the same chain id now "looks like a reorg",
where the text had allowed only a refusal. [No indexer can tell the two apart](bug-stopped-node-outlasts-deep-reorg.md).

With an empty kernel cache, the first case of the audit's budget test fails if it runs first: two audits overlap, and take 574 calls. The likely cause is that compiling outlasts the probe's timeout of 5 s.

## Seventh check

A review (a model) that wrote none of these changes read every edit of an existing test from 77c3fa1 to 8765a65. No benchmark changed.
Edits that are not listed only add cases or remove an `xfail`.

| Change | Verdict |
|---|---|
| A constant rate of 50 logs a block may take 4.5 calls a range, from 3 (55d5034) | [A recorded cost](bug-cap-that-drops-inner-logs.md), but **looser than needed**: the calls rose by 103 and the limit by 120. It is now 4.25, or 340 calls. Each of 19 runs took 304 |
| The test of frequent stray logs exempts headers and receipts (55d5034) | [A recorded cost](bug-log-without-topics.md), but **looser than needed** without receipts: it exempted 4 calls for each block with an event, and the fix added 3. With 3, the limit for frequent events is 1,506. Twelve runs took 1,333 to 1,339 |
| A node without old headers that has a log below `start_block` is an expected failure again (e620b20) | [A recorded cost](bug-kept-contract-hides-pruning.md) and a known issue. The mark is strict and accepts only a stall |
| `test_new_leader_confirms_neither_of_two_branches_until_one_grows` waits 30 s in all cases (65d2ac9) | [A recorded cost](bug-disputes-exempt-three-kinds-of-head.md). It also requires the refusal before |
| A node without the bucket may register its disk (e146ef5) | Justified: [the earlier assertion required a bug](bug-node-without-bucket.md). The test now forbids the harm, a replication factor in the commit log |
| `test_caps_of_two_backends_do_not_corroborate_each_other` (55d5034) | Stricter: one more case, and no expected failure |
| 1,001 filler logs a block in `test_repair_isolation.py` (55d5034) | As strict: the same assertions. It was not run on the source that had the bugs |
| The kernels are loaded before the first test (1bc5330) | As strict. `test_kernel_loading.py` uses new processes |
| The planted bug `remove_fencing` also removes the readers' detection of a rewritten log (d1fb40b) | As strict: the same scenario and assertion, without a second safeguard. But **the test is flaky**: the checker saw no violation in 2 of 3 runs on two loaded cores. One of them logged no second term, and `resume_deposed_leader` does not require one: `find_leader` picks a random node if no server answers within 1 s. For the other, an unconfirmed guess is that the deposed leader overwrote too few entries in the 2 s before the API servers restarted |

The fencing scenario now waits until a server names the leader, and requires that its pause reaches a process. The log of one more failure had shown a standby being paused.

## Marks for open races

The eighth check reviews this section. The limits of these two tests are unchanged, but exceeding them no longer fails the suite.

| Test | Expected failure |
|---|---|
| `test_logs_that_a_pruned_backend_adds_do_not_limit_the_size_of_a_range` | [Too many calls](bug-audit-wastes-calls-on-pruned-backends.md), its only check. `test_truncation_counts.py` still covers its original bug |
| `test_block_with_a_log_without_topics_is_read_from_receipts` | [A timeout](bug-slow-backfill-with-damaged-logs.md) |

Three edits for races in the tests change no assertion. Two tests with exact counts of receipts calls use `disable_hedging`,
since a pause of 0.1 s repeats pending requests by design. `list_holders` now takes a copy that is deleted during its read as absent.
The harness pauses a process only outside an SQLite transaction: a paused coordinator's write lock had failed an `apply` in `test_operator_commands.py`.

## Eighth check

A review (a model) that wrote none of these changes read the edits of existing tests from f1caf36 to 13fc442, and those of b33e8f9, 55899da, e9bd073 and 13fc442.
Edits that are listed neither here nor above only add cases or assertions, or follow a moved module or a changed signature. No second review has checked this review's own edits.

| Change | Verdict |
|---|---|
| `count_rollbacks` for `branch_epoch` in `test_wrong_network.py`, `test_irregular_headers.py`, `test_irregular_blocks.py`, `test_reorg_at_switch.py` and `test_anvil.py` | As strict: the same counts, read no earlier |
| `test_confinement.py`, `test_selection.py`, `test_commit_log.py` | As strict: two functions return a pair, and the parts' sizes are compared without their checksums |
| `test_hash_links.py` (54594ff, 283cab2) | Stricter: it requires two verifications that the earlier form forbade |
| `test_joining.py`: a lost secret keeps the applied sources (275cc11) | Justified: the earlier assertion required [the bug](bug-restore-drops-applied-config.md). The fourth check has the file's other edit |
| `test_audit.py` exempts the bloom sample | A recorded cost. Only the sample's actual calls are exempt, up to 256 |
| `test_wrong_answers.py` exempts 2,304 calls, and `test_hidden_blocks.py` 256 or 2,304 | A recorded cost. The sample took all 256 in each case, and the former took 159 other calls of its 300 |
| `test_wrong_answers.py` and `test_head_logs.py` exempt receipts at the head (39415e3) | [A recorded cost](bug-partial-head-block.md). Both require exactly one call a block |
| Two providers of `test_head_audit.py` lost their receipts (39415e3, 9c23262) | Justified, since the earlier forms required incomplete first blocks, and fail. But **loosened**: their providers were dropped. Both run again, and must give exact logs from the first block |
| The whole response of `test_cut_start.py` is padded (35c7015) | [A recorded cost](bug-late-cut-start.md) |
| `disable_hedging`, `list_holders` (e9bd073) | As strict. `test_hedging.py` covers hedges |
| Pauses only outside an SQLite transaction (13fc442) | Justified: SQLite has one writer. But **loosened**: these tests no longer met a held lock. `test_sqlite_lock.py` holds it through a reorg, and requires a refusal, the finalized events and a recovery |
| The real leader is paused (b33e8f9) | Stricter, but the test was still flaky. See below |
| The mark for a timeout with logs without topics (55899da) | **Looser than needed**: the cases with stray logs had no recorded failure, and passed 46 of 46 runs. They are strict again |
| The mark for calls beside pruned backends (55899da) | **Loosened**, and left so: the test's only assertion cannot fail the suite. It is a known issue, with a strict expected failure in `test_refused_diagnosis.py` |
| `test_store_fixture.py` lets a start raise the epoch (b4d34a1) | Justified: it requires that the old anchor holds and that no rollback is counted |
| Not edited with b4d34a1: `test_returning_branch.py`, `test_stopped_backends.py`, `test_rival_heads.py` | They took an equal epoch for "no rollback", the first two across a restart. They compare `count_rollbacks` now |
| Nor was the checker's rule that the watermark falls only when the epoch rises | **Weaker** by b4d34a1, and left so: any new term now permits a fall. The rule for the finalized block is unaffected |

### The planted fencing bug

Under load, the checker missed it in 3 of 6 runs. The scenario had three races, and its assertion is unchanged.

| Race | Now |
|---|---|
| A shallow reorg replaced no stored block, so the successor made only one rollback | Reorgs continue until it has made two |
| The API servers restarted after 2 s, but overwriting the successor's entries took 8 to 17 s | They also wait until the deposed leader's term has ended, or the successor's last entry is overwritten |
| The backfill outlasted the wait of 20 s, so the leader was paused before it followed the head. That was the one failure of 12 after the other two fixes | This test and that of the freshness check wait for the state `live` |

It then passed 8 of 8 runs under load. The scenario had counted rollbacks by the epoch, which each term now raises. Counting them in the logs, it passed 5 of 5.

Two more helpers listed segments and then read their sizes while a process could delete them, like `list_holders`. Both use `count_segment_bytes` now.
The 618 tests of `rpc/`, `runtime/` and `worker/` ran once with the test process paused for 0.12 to 0.45 s about once a second, and none failed.

## Ninth check

A review (a model) that wrote none of these changes read the edits of existing tests and of the harness from 13fc442 to 49ca4ba, those of the eighth check included. It ran none of the earlier forms.
Edits that are not listed only add cases or assertions, remove an `xfail`, or move or extend a helper.

| Change | Verdict |
|---|---|
| `test_store_fixture.py` (b4d34a1), `count_rollbacks` in three tests (662f5ea), `count_segment_bytes` (df70f4b) | As strict, as the eighth check says |
| `test_older_metadata.py` replaces only the SQLite file (b4d34a1) | Stricter: it requires the code `reorg`, also within a term and for cursors of format 2. The segments of the lost commits now stay on the disk |
| The test of a head below the base moved to `test_heads_below_finality.py` (6296958) | Stricter: it requires the dispute at every poll, while the old branch grows. Its mock now routes reads by endpoint. The case in which no endpoint has the old header is an expected failure |
| The test of a range limit beside a result cap has 120 s, from 10 s (ffa2bdb) | Stricter: a timeout had passed and now fails, and it fetches all the blocks that it compares |
| A node whose frequent logs begin at its first header is an expected failure (d4a2113) | [A recorded cost](bug-kept-contract-hides-pruning.md) and a known issue: a stall replaces a loss. The mark is strict |
| The checker also compares `rollback_count` (7a4ca2c) | Stricter: a new term no longer excuses a lower watermark. A restore still does |
| The fencing scenario waits for two rollbacks, the overwrite and the state `live` (3e7db87, 8e56376) | As strict: the same assertion, and at least as many reorgs |
| Two tests of fixes that were undone are expected failures (411fd21, 42e3271) | Justified: each fix of a stall had caused wrong answers, and both stalls are known issues |
| `test_head_stays_stalled_while_all_queries_hang` observes 90 s, from 60 s (7eb9020) | Stricter. But its mark accepts any exception, so only `test_catch_up_is_stalled_while_all_queries_hang` requires the stall |

## The head's tests

By the developer of the head (a model). Nobody else has checked these changes yet.

| Test | Loosening | Now |
|---|---|---|
| The simulations of the head | 2 seeds, from 40 or 60 | 40, which found [a wrong answer](bug-new-leader-forgets-a-conflict.md). `test_shown_reorgs.py` holds the same seeds to 5 s from the first response that shows the reorg |
| | No planted unanchored read. Ignoring every anchor failed only one test, by accident | `test_only_the_anchor_keeps_a_base_off_a_stopped_backend_that_no_poll_reaches` plants it |
| | Readable shares of 0.5, 0.35 and 0.55, from 0.99, 0.75 and 0.7 | The third is 0.7 again. The others are strict expected failures |
| The catch-up of a single node | Twice the rate, five times the polls, and a confirmation only at the end | The first form is a strict expected failure, since [only parent hashes confirm a block](undecidable-branches.md). Rounds of four times as many headers left 73 blocks unread when the links arrived, and paused the appends, so they were not kept |
| `test_follower.py` | Five tests did not assert the tip during a conflict | Two do again, with the tip that is kept now. The others still forbid any confirmation |
| `test_late_receipts.py` | 0.35 s, from 0.1 s | 0.1 s again: an endpoint whose receipts are known to be late is queried at once |
| A hanging endpoint at a new term, with processes | Deleted | A strict expected failure |
| `test_returning_branch.py`, `test_disputed_branches.py` | The old bounds only under `"fetched"` | Each has a strict expected failure at the default level |
| The chain `trailing` of `test_returning_branch.py` | It required the log that only one of two endpoints has. Without a root, such a block is now refused | It requires that refusal with its reason, and the log within 10 s once both have it |
| `test_deep_reorg_evidence.py` | A sole node that syncs again may have finalized blocks refused | The old assertion is a strict expected failure in `test_head_known_issues.py` |
| `test_new_blocks.py` | An announced block costs its header, and the case with other hashes in the receipts was gone | That case is back. The header is the price of [not trusting an announcement](bug-announced-header-trusted.md) |
