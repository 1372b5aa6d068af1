# Tests that had been loosened in 0.2.0

An independent review (a model) listed the tests of 0.2.0 that were weakened after a failure, or could not fail. [loosened-tests.md](loosened-tests.md) has the earlier ones.

| Test | Weakness | Now |
|---|---|---|
| The final run of the promise checker | After a failed audit it got 300 calls a second instead of 30, and one sound endpoint instead of two faulty ones | Repeated as it was at a4eafeac, with seed 24088: no violation in 85,217 answers, 55 faults with the sink's, and 93 reorgs. Only 36% of the head probes outside faults were answered. Again at 82d71e86: none in 94,420 answers, and 50% |
| The scenario table | 43 rows passed although a read was wrong | At the default level, each row is exact, refused or a strict expected failure. Those that are exact on three seeds must stay so. At `"fetched"` a wrong read is that level's documented limit |
| The campaign's verdict | It compared events only at the end | It checks the reads of the whole run |
| Expected failures | Seven were not strict, and one did not run | All are strict, and run |
| The checker's planted bugs for levels, reported watermarks, revoked keys and zones | They were run by hand only | In the suite. With six nodes the checker missed the one for zones: half of the copysets span three zones by chance. The test has seven |

## Regression scripts without a verdict

Their set-up no longer works, or never did here. These tests show what they checked.

| Script | Why it fails | Test |
|---|---|---|
| Late logs across a failover or an `apply` | It needs an incomplete first answer, which the receipts now prevent | `tests/end_to_end/test_late_logs.py`, which also runs without receipts |
| A finding after a failover repairs the earlier leader's blocks | The recheck finds the first fault | `test_new_url_answers_for_the_blocks_of_the_old_one` and its neighbours |
| The sink under `transaction_timeout` | It needs PostgreSQL 17, with which it is right | `test_loads_and_deletions_shrink_until_they_fit_into_a_timeout` raises that error in any version |
| `verify` behind a proxy that hides a cut | Its backfill takes over 120 s, see [bug-large-blocks.md](bug-large-blocks.md) | `test_verify_takes_no_export_that_was_cut_between_two_batches_for_the_stored_events` |

## A review (a model) of the later changes

The reviewer wrote none of these tests. "Caught" means that the test failed with that bug planted in the source.

### Bounds on events that are fetched again

The planted bug fetches one saved record again, after the restart or at the `apply`.

| Test | Verdict | Now |
|---|---|---|
| `test_crash_recovery.py` | Its widened bound below the watermark, 30 events, is strict enough. But under `"fetched"` no record lay above the watermark at the crash, in 2 of 2 runs. At the default level the bound allowed any refetch there | A stalled block leaves records above a gap. Each saved record is checked: it is served not at all, or once if its recheck is due. Caught in 3 of 3 modes |
| `test_extended_source.py` | Weak: a refetched record of 2,931 to 11,452 events passed in 3 of 3 tests | At most 2,000 distinct saved events may be served. Caught in 3 of 3. A smaller record, or an unfinalized one, still looks like admission's samples, which read up to about 800 |

### Tests below the default level

| Tests | Verdict |
|---|---|
| `World` of the verification planner | It defaulted to `"fetched"` without need. Only two tests of the recheck's start delay and one of a change of level still name it |
| The repair under failovers in `test_operator_commands.py` | Pinned without need. It runs at the default level |
| The two long chains of `test_finality.py` | Kept. Their bound of 5,000 calls is for one read: at the default level, a loaded machine made 5,219 |
| `test_repair_of_pruned_blocks_is_abandoned` | It needed no disabled block check, and has it again |
| `test_apply.py`, `test_backup.py`, `test_supervisor.py`, `test_source_end_block.py`, `test_saved_source_reads.py`, `test_refetched_rows.py`, `test_portal.py`, the late child of `test_discovery_repair.py` | Kept: each bounds calls or served logs. The portal's recheck would need 60,000 calls |
| `test_consumers.py`, `test_returning_branch.py`, `status_cases.py`, the unfinalized repair of `test_discovery_repair.py` | Kept: they test what that level promises |
| `test_discovery_gate.py`, `test_saved_fork_repair.py`, `test_mixed_numbering.py`, `test_verify_references.py`, the deep reorg of `test_storage_faults.py`, the other repairs | Kept: the verification would correct the store before the mechanism under test does |
| `test_log_identity.py` | Kept: its store was never rechecked and has no provider |

### Other edits

| Edit | Verdict | Planted bug |
|---|---|---|
| `without_hedges` in six tests of receipts | The same bounds. They no longer notice hedges that come too early, which `test_hedging.py` catches | Six, one for each test: all caught |
| The two rows `fetch_omits_a_log_…` | The first was a known failure while a fetch counted as a read, so it can fail. It is exact with seeds 1, 3 and 4. With seed 2 its fault hits the recheck, and three blocks are wrong: the known issue "All three reads lack it" | |
| The rows `an_older_database_for_a_while` | As strict at the default level. Under `"fetched"`, all four have a wrong read | |
| The deleted tests of a fetch that counts as a read | Their code is gone. The remaining count rose to two full reads | |
| Wrong reads as strict expected failures | Stricter. Both cases of the deleted test still run | |
| The four replacements of scripts, above | Each can fail. The one for late logs tests the `apply` only without receipts | Due blocks forgotten at a restart; no inherited blocks; a fatal timeout; a short Arrow stream accepted: all caught |
| Deleted files of expected failures | Each test has a successor of the same subject | |
| `test_reorg_that_only_a_worker_has_seen…` | Narrower: it reads after 5 s, as promised, where it could read after 10 s. By then that head has expired, and the stopped backend is believed again | The worker's head is dropped: caught |
| `test_metadata_outage.py`, `test_terms.py` | Stricter: 9 s instead of 13 s, and no permit for the head | Permits without a lease: caught by `test_terms.py` alone, since the chain has stopped by then |
| Three rows, and five cases of `test_settlement.py`, in which an endpoint omits a log from its receipts too, without a root | **Weaker**: from exact to refused beside an honest endpoint. That is the price of [refusing false logs](disputed-logs.md) | |
| The row `honest_endpoint_is_added_later`, without a root | **Weaker**: it allows a withdrawn read, for the same reason | |
| The false root of `test_assurance.py`; the trailing node of `test_returning_branch.py` | **Weaker**, for the same reason, after they had failed. They now assert the refusal, and then remove or heal the faulty endpoint | |
| The silent engine of views, the trailing frontier of transaction fields, the default level after pruning | As strict or stricter, by reading. The engine is now a paused process instead of a mock | |
| `test_child_of_a_replaced_segment_is_found_for_a_returning_source` | It had dropped `apply --wait`, which gave up after 30 s. The command now waits 120 s, and the test is restored | |
| `test_handover_policy.py` | A handover needs 11 probes instead of 3, which ends those by chance | |
| `test_repair_ends_although_no_leader_lasts_for_a_whole_fetch` | Changed by the reviewer, and read by another model: each fetch of the repair still loses its leader. It kills the leader only for queries with an address, and only until the repair is committed. Since a repair fetches only its range, each leader's probe read that block too, and its hedges killed every leader within 0.5 s | |

## A second reader (a model) of the edits after that review

| Edit | Verdict | Now |
|---|---|---|
| The two long chains of `test_finality.py` were pinned to `"fetched"` | **Weaker**: nothing tested a stuck tag at the default level | Both levels run. The bound is 5,000 calls for each read. The default level makes about 2,000, and more on a slow machine |
| `test_deep_reorg_evidence.py` read block 2,000 instead of 2,975 while the only node syncs again | **Weaker**, and can't be restored: those blocks are refused by design, and a strict expected failure has the old assertion | It reads block 2,468, which is 512 below the finalized one. Block 2,472 is refused, although that node still has it |
| The health assertion of `execute_calls` in `test_calls.py` became optional | As strict for all older tests. Three new calls skipped it for the sound endpoint too | They skip only the endpoint that is down |
| A lost record above `end_block` in `test_unneeded_blocks.py` | It now expects the opposite, since dropping the record lost events. The assertion of the watermark was dropped without need | Restored |
| The backup beside such a record became a strict expected failure | **Weaker**, for the same reason | |
| `apply --wait` in `test_repair_isolation.py` | The form of 0.2.0 again | |
| The shared set-up and the second patched limit in `status_cases.py`, a renamed test, and a parameter of `run_repair` | No assertion has changed | |

## The last changes, read by other models

| Edit | Verdict |
|---|---|
| `test_deep_reorg_evidence.py` reads block 2,468, where 0.2.0's read 2,975 | **Weaker**: blocks just below finality are now refused while the only node syncs again |
| The rows `added_endpoint_lacks_a_system_log_*` use Polygon's chain id | **Weaker**: on an unknown chain they now stall, which a twin allows. That is the price of [refusing false system logs](disputed-logs.md) |
| The row of a single omission pins which endpoint fetches | Narrower. It had passed by its seed, and the other half is now a strict expected failure |
| The long outage beside a pending config | Stricter in its outcome, but with a configured rate. A learned rate is not tested there |
| `test_pending_lag_limit.py` | Its lower bound fell from 500 blocks to 100, with an expected failure at 400 |
| The rate limiter's share of refused calls; `test_call_delegation.py`; `test_finality.py`; the promise checker's planted zones and its choice of a child | As strict or stricter |
| `test_calls.py` checks the sound endpoint's health; `test_unneeded_blocks.py` its watermark | Restored |
| The operator model, the hanging repair's status, and the tests of lost objects, timestamp pages and deep reorgs that changed with [keeping removed sources](bug-absent-volume-deletes-removed-sources.md) | No verdict of a second reader |
