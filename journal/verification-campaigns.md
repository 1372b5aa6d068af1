# Campaigns of the new verification

`benchmarks/provider_faults.py` with fresh seeds, on 32 cores that also ran the test suite, at a load of 35 to over 100. Some timeouts may be due to that.

| Commit | Option | First seed | Runs | Right or rightly stalled | Wrong digests | Wrongly stalled | Failed |
|---|---|---|---|---|---|---|---|
| 4def9363 | | 487084695 | 100 | 94 | 0 | 6 | 0 |
| 67647c1e | `--verified` | 339173168 | 40 | 40 | 0 | 0 | 0 |
| 67647c1e | `--rare` | 2221394 | 24 | 24 | 0 | 0 | 0 |
| 36cde660 | | 474894755 | 500 | 489 | 4 | 6 | 1 |
| 36cde660 | `--head` | 181625185 | 100 | 96 | 0 | 1 | 3 |
| 36cde660 | `--rare` | 837440888 | 100 | 98 | 0 | 2 | 0 |
| bc31e413, stopped after 330 s | | 511405376 | Up to 120 | Not counted | 2 | 4 | 0 |

The last batch of 311ec84's source had 1 wrong digest and 4 stalls in 500 runs, so admission was worse than the audit at that point.

| Seed | Outcome | State |
|---|---|---|
| 474894885, 474895045 | Pruned contracts were admitted | Fixed: [endpoint-admission.md](endpoint-admission.md) |
| 474894802 | Wide ranges lost logs, since their witnesses came from an equally lossy window | Fixed: 5 of 5 runs are right |
| 474894866, 511405426, 511405446 | 1 to 137 events near the head were missing. Each chain has system logs that queries with an address omit; the last has no random fault | **Open**, not traced, and probably a regression of the proof of new blocks |
| 474894769 | Skipped numbers with unlinked parents counted as pruned headers | Open, and it does not end by itself. The reason names `history_start_block` |
| 487084739, 474894844, 474895022, 474895041, 181625268 | Still backfilling after 200 s and 64,000 to 326,000 calls. The first read single blocks | Open |
| 487084788, 474894918, 474895171; `--rare` 837440918, 837440924 | No progress for 40 s | Open |
| 511405384, 511405401, 511405449, 511405463 | Stalled, or still backfilling after 200 s | Open |
| 474895047 | The API reset a connection | Not traced |
| 181625192, 181625240, 181625249 | `stale_head` for an export below the watermark, beside a stuck node | Fixed by [the new fork choice](fork-choice.md): one run each is right, as is 181625268 |

Found by reading: a shape test without enough witnesses still admits the shape, and a range is tested on only one of the endpoints that served it.

The redesign did not shrink the source. `ingest/audit` and six modules of the head are gone, but admission kept sampling and statistics for chains without a root or receipts.
With the new features, `src` grew from 84,300 to about 94,000 lines.

## After the budget and the block tree

311ec84 serves both holes of [admission-budget.md](admission-budget.md#the-price) wrong for the rows' 300 s (three seeds), so the loss is against the unreleased 8fc33a01 only. Testing every gap cost 0.22 to 0.56 of the floor on honest bursty chains.

Seed 522245383 lost two thirds of its events in 7 of 65 runs. Scans omitted half of the blocks, and a scan's first proven range was block 0 alone. So its listed window was that block, and the other comparison covered 8 dense blocks.
A scan with few served blocks is now compared with a list of addresses over 64 blocks: 56 of 56 runs are right. The first fix still drew that window from the served blocks, and changed nothing.

| Commit | Option | First seed | Runs | Wrong digests | Wrongly stalled or failed |
|---|---|---|---|---|---|
| f9de1427 | | 789465123 | 200 | 1, fixed | 1, fixed |
| 58ec9e5a | `--head` | 885048458 | 60 | 0 | 21: the new follower waited for a block beside a stopped node |
| e0030b3b | `--head` | 452368529 | 40 | 0 | 0 |
| abb98527 | | 522245356 | 150 | 1, fixed | 0 |
| e6dd9e61 | `--head` | 232553743 | 24 | 0 | 0 |
| e6dd9e61 | | 165375748 | 120 | 1, open | 2, open: 165375829, 165375841 |

[endpoint-admission.md](endpoint-admission.md#campaigns-during-the-review) has three more batches. The seeds with system logs in the first table are [fixed](proving-new-blocks.md).

**Seed 165375787**, since [fixed](caps-that-begin-late.md), at e6dd9e61, lacked events in 11 of 15 runs. It was right in 4 of 4 at 8fc33a01 and at 311ec84, so it is a regression. Hidden caps of 1,865 and then 1,000 logs, in the order of the contracts,
begin at calls 224 and 476. It stayed without the exemption for filled hints (10 of 12) and without admission's allowance (9 of 12).
Wrong runs of 4, by commit: none at 28000394 and 745de996, one at f05102c9 and 148ba873, three at cc28c6e4, none at 27c75086, and four at e2460d97.

## The open stalls, run again

One run each, on a loaded machine, at 51a2d703. The last three ran again with a timeout of 25 s, since their first failures left no logs.

| Seed | Result |
|---|---|
| 165375829, 165375841 | Right. No cause of the earlier stalls was found |
| 474895022, 474895047, 1013493788 | Right, but slow: 138,000, 40,000 and 135,000 calls |
| 1013493807 | Stalls while half of the backends lag by 36,000 blocks, which passes for a trailing log index. Exact once that ends |
| 118393511 | Advances too slowly, and names a block whose reads differ without a root. Exact once the faults end |
| 143989466 | An outage leads to single blocks, whose reads of 64 never succeeded beside a pruned backend. A failed read is now shortened, which a scenario row shows. The seed now advances, but only to block 203 in 200 s, since the workaround itself outlasts the outage |

That row also showed a wrong answer: single blocks lost their system logs, since the query was compared with the receipts only by count.

## With derived data and the count ledger

On a machine at a load of 25 to 110. No run had a wrong digest.

| Options | Seeds | Right | Rightly stalled | Wrongly stalled |
|---|---|---|---|---|
| None, at ecca6f90 | 965310220 to 965310279 | 48 | 11 | 965310252, which stalls at 311ec84 too |
| `--head` | 313079710 to 313079749 | 40 | 0 | None |
| `--rare` | 108225456 to 108225485 | 25 | 5 | None |
| None, at c27948d0, after the last change | 233017437 to 233017556 | 102 | 14 | 233017438, 233017472, 233017478 and 233017523, not traced |

The promise checker with `--derived` at c27948d0 had no violation in 198,492 answers, with 106 faults and 167 reorgs. It answered only 13% of the head probes, and whether the load or the faults explain that is not known.

## The stalls traced

No stall had been traced, since no run recorded its calls. `benchmarks/virtual_faults.py` now runs a seed in virtual time and logs each. It is slower than real processes for a long run, so the batches stay real.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 233017478, 647224564, 979123975 | The endpoint cuts the start of a response. The repetition of its proven blocks exceeded the cap, and failed the task each time | It is repeated in halves | `test_count_check.py` |
| 233017438 | A pruned backend's narrower response "refuted" a cap of inner logs, which led to single blocks: 350,000 calls | Only a response that spans the block refutes it: 35,000 calls | `test_workaround_search.py` |
| 143989466 | An outage hid the workaround for a lasting fault. The finding never expired, since its query still failed | Each retest of single blocks searches for a range workaround | `combined/outage_during…` |
| 647224557 | Each hanging request for a pruned header took its whole timeout | The third pruning error of its hedges ends the wait | `test_hedging.py` |
| 647224607 | A repetition ran outside of its task's `InvalidLogScope`. An unrelated log without a `transactionIndex` voided an event | The scope is entered. Stated indexes win | `combined/malformed…`, `test_invalid_logs.py` |
| 3114988 | One unlinked parent and a `null` header selected the search that cannot recognize a chain's first block | It can | `combined/late_first…` |
| 3115031 | Two endpoints' scans differed in an unrelated contract's log | It is ignored until the children are known | `combined/unrelated…` |
| 620172777 | Each rise of a lagging endpoint's head repeated a search of 4,096 headers: 138,000 calls | Only new blocks are searched: 12,000 calls | `test_index_search.py` |
| `--head` 641847100 | A backend on a fork passed for omissions, and its `[]` for a shard boundary. Each single block then had the wrong branch half of the time. The failed repair waited 60 s | A block with two hashes is no witness. The range's last header is a control. The wait is 20 s | `test_workaround_search.py` |
| 885408069 | Two `null` receipts from a lagging backend fail a whole step. That is from the code and the seed's 900,000 calls, not from a trace | They are repeated, which does not suffice for the seed | `test_receipts_reader.py` |

233017472, 233017523 and 965310252 were right in one run each at 4f4c0cae, before any fix. The first two had stalled on a machine at a load of up to 110, and no cause was found.

**Seed 266758481** lacked events at 0c0f0839, and afterwards in virtual time and in 1 of 4 real runs. Its shard ends at block 23,807, and the search found that edge.
The window after it had no log, and the control near the head was refused for too many results. That counted as an omission, so the edge was dropped for `max_range=331`.
The repair's ranges crossed the edge again, and the run ended before the recheck's 45 s. A found edge now stays a boundary whatever the controls show (`test_workaround_search.py`).
That splits a range at one more block for each finding. Counting only the refusal as inconclusive would have left a control that crosses a second shard.
4f4c0cae has the same search, and 311ec84 another one. Both were right in 2 of 2 runs, which is too few to tell.
With the fix the seed is right in virtual time, and so are seeds 983911210 to 983911239 with `--kinds range_start range_width --sudden-share 0`.

**What stays slow.** None of these gave a wrong event.

| Seed | Why |
|---|---|
| 965310252 | Half of all responses are empty on a sparse chain. A risk of 1e-9 takes 30 confirmations of each gap, and its checks: 99,000 calls and 125 s of the allowed 200. That is the bound for that risk |
| `--rare` 973347702 | System logs that only a block hash shows. Each filter and each depth of discovery reads every block by itself, 36 calls a block in all. It advanced, but the watermark waits for a whole record |
| 647224607 | Its head has eight faults at once, and a contradiction has the history fetched again under them. Exact once they end |
| 885408000 | A block above the result cap, with another numbering in its receipts, beside a backend that lacks it. One failed call fails its whole read. Exact once that ends |
| 885408069 | It still stalls after its fix, and at 4f4c0cae too. Without `eth_getBlockReceipts`, blocks every 0.2 s drew 240,000 to 530,000 calls for single receipts, which saturated the simulator. One run was still stalled 40 s after the faults had ended. Why the receipts were not suspended is not traced. **Open** |
| 620172852 | 54 s without progress at a load of 160, and right when run again. Removing its fault changes a header under the same hash, and the head kept the old one and refused the receipts |
| 266758308 | 30% of the calls reach a lagging backend, beside blocks every 0.2 s and reorgs. Its reason was "on another branch", also 40 s after the faults, and it then logged a blocked event loop. It is right in virtual time. Of 8 real runs at a load of up to 124, 7 were unfinished after about 4 minutes, and one was exact once the faults ended. Two logged a blocked loop, and advanced afterwards. So CPU time in the coordinator is suspected: `choose_head` compares every pair of leaves, of up to 128 heads. No profile confirms that. **Open** |
| `--head` 641847100 | With both fixes, right in 4 of 4 runs in virtual time and 9 of 10 real ones at a load of up to 160. In the tenth a catch-up kept an abandoned head as its anchor, also 40 s after the fault. One earlier run logged a blocked event loop, which did not recur. **Open** |

Batches with fresh seeds, on 5 cores of a machine at a load of 30 to 160. Each stall is in a table above.

| Commit | Option | First seed | Runs | Right | Rightly stalled | Wrong digests | Wrongly stalled |
|---|---|---|---|---|---|---|---|
| 4f4c0cae | | 647224517 | 100 | 85 | 12 | 0 | 3 |
| 4f4c0cae | | 979123878 | 100 | 85 | 14 | 0 | 1 |
| ca7771fd | | 3114912 | 150 | 129 | 19 | 0 | 2 |
| Just before 9a33a4af, with its changes | `--rare` | 973347679 | 40 | 31 | 8 | 0 | 1 |
| The same | `--head` | 641847051 | 50 | 49 | 0 | 0 | 1 |
| The same | | 620172698 | 200 | 175 | 23 | 0 | 2 |
| 6a0a9d2d | | 885407945 | 150 | 129 | 19 | 0 | 2 |
| f3c64280 | `--head` | 209904262 | 40 | 40 | 0 | 0 | 0 |

## The release

On 16 cores, beside the test suite. The machine's load was about 35 for the first two batches, and 60 to 150 for the others. 552b2930 has the release's source.

| Commit | Option | First seed | Runs | Right | Rightly stalled | Wrong digests | Wrongly stalled | Failed |
|---|---|---|---|---|---|---|---|---|
| 0c0f0839 | `--head` | 36863981 | 100 | 99 | 0 | 0 | 1 | 0 |
| 0c0f0839 | | 266758258 | 500 | 418 | 77 | **1**, since fixed | 4, of which **2 outlasted their faults** | 0 |
| 552b2930 | `--head` | 673927394 | 100 | 100 | 0 | 0 | 0 | 0 |
| 552b2930 | | 400657166 | 500 | 417 | 74 | **1** | 7, all ending with their faults | 1 |
| 552b2930 | `--rare` | 927286132 | 100 | 78 | 22 | 0 | 0 | 0 |

**The goal of no wrong digest is missed.** None of the following repeats reliably, so none has a test.

| Seed | What is known |
|---|---|
| 400657281 | **Open loss.** One endpoint omits the logs from block 56,814 on from every range that starts below it. It also lags by 7,637 blocks with empty answers, and later has a hidden cap. Two ranges of 2,000 blocks differed, the first by 37 of 154 events. Nothing was logged, and the run ended after 30 s, before the recheck. It was right when run again: once with processes, once in virtual time, and once at 4f4c0cae. Its calls were not traced |
| 400657248 | An export of the saved prefix was aborted, because a repair lowered the watermark meanwhile. That is a refusal, which the campaign counts as a failure |
| 266758707 | Stalled without a `stall_reason`, also 40 s after the faults. It did so again in 1 of 3 runs, and in 0 of 5 at 4f4c0cae, so it may be new. In a dump of another slow run, the lowest task waited for one hanging range query, with no hedge in flight. The hedge delay grows to eight times a latency estimate, which hanging requests may have raised; that was not confirmed |

## Every read, under the required recheck

The campaign now compares `event_count` and the new blocks' digest whenever the watermark moves. These batches ran in virtual time, at about 25 s a run, and all before the last two changes of the recheck.

| Seeds | Kind | Result |
|---|---|---|
| 409928240, 60 runs | Default | 45 right, 12 rightly stalled, 2 wrongly stalled, 1 wrong read |
| 385593623, 40 runs | `--rare` | 19 right, 8 rightly stalled, 13 repaired after wrong reads, all while every endpoint omitted those logs from every range query |
| 579065359, 40 runs | `--head` | 40 right |
| 971126735, 80 runs | Default | 79 ended with an accepted outcome. One was interrupted after 15 minutes of CPU time, which lost the batch's summary |

- **The wrong read** (409928265) is the only endpoint, which silently prunes half of the contracts. It served 79 of 131 events until the block check found that, a few seconds later. It is [wrong on every query](sole-endpoint-wrong-on-every-query.md).
- **The two stalls** are `pruned_headers` runs whose watermark crept. In 409928297 it followed an endpoint that always trails, which [is fixed](recheck-evidence.md) and has a test. 409928257 was not traced, and neither was run again.
- **The interrupted run is open.** Admission reported two omitted logs, each in the last block of a range near the head, and set a range cap of 68 and then 31, with boundaries. The history was fetched again twice, and 55 s of virtual time had passed.
  The guess is a false finding: a lagging backend answers `[]`, and catches up during the search. Anchor queries and the recheck now send ranges that end at a log, so they may make that likelier.
  The seed was not printed. It is probably 971126782, which was right in one rerun with 9,601 calls.

## After the work on the recheck's speed

`python -m benchmarks.virtual_faults --runs 80 --seed 915000`, at a5b1340a and at 850cc974, on a loaded machine. Both had 66 right, 12 rightly stalled and 2 wrongly stalled runs, and no wrong read.

Seed 915006 stalled in both, 915015 only before, and 915061 only after. A seed does not repeat a run exactly: 915061 stalled in 2 of 4 runs after and in 0 of 3 before, and a fourth run before did not end within 200 s of real time.
Its endpoint has a hidden cap, a shard boundary, and lagging backends for half of the calls. The first time, the stall outlasted those faults by 40 s without a reason. It is not traced, and may be a regression.

## The recorded stalls, run again

Each of 21 recorded seeds ran once in virtual time at a4eafeac. The two `--rare` seeds were not run. A seed does not repeat a run exactly, so a right run only shows that the stall is not certain.

| Seeds | Result |
|---|---|
| 266758308, 266758707, 885408000, 885408069, 965310252, 620172852, 1013493807, 118393511, 474894918, 474895041, 474895171, 487084788, 511405384, 511405463, 915015, and `--head` 641847100 | Right |
| 487084739 | Rightly stalled, on another network |
| 511405449 | Stalled at a skipped number of a chain whose parent hashes never link. The campaign pauses the chain before that number is finalized, which is the known limit |
| 915006, 915061 | Stalled in the backfill or its recheck |
| 647224607 | Stopped after 5 minutes of CPU time: 550,000 calls, nearly all for single receipts of repeated repairs |

Fresh seeds at 45476cf6: `--head` from 7202000, 60 right of 60; `--head --no-root` from 7203000, 40 of 40; and from 7204000, 42 right, 7 rightly stalled and 1 wrongly. That one (7204044) stalled in the backfill, with a reason, and ended with its faults.

**Receipts that trail.** `--head` 7202051 was right, but took 650,000 calls. Its node had no `eth_getBlockReceipts`, and lacked most receipts of 100 new blocks for 6 s. Each missing one was requested three times or more in a row.
Now about 8 are requested again, and the others only once one of those has come. A block of 200 transactions takes under 250 calls instead of 596 (`test_receipts_that_a_node_has_yet_to_index_are_not_all_requested_again`).

## The stalls of the backfill

In virtual time, on 3 cores of a loaded machine.

| Code | Options | Seeds | Result |
|---|---|---|---|
| a4eafeac | | From 7100000, stopped after more than 300 | 3 wrongly stalled: [7100026 and 7100303](bug-recheck-filter-lacks-stored-logs.md), and [7100193](bug-pruned-backend-ends-limit-search.md). Each was right in one run after its fix |
| b1409b61 | | 7200000, 200 runs | 173 right, 25 rightly stalled, 2 wrongly stalled. No wrong read |
| 11fb0255 | `--rare --no-root` | 7300000, 24 runs | 10 right, 10 rightly repaired, 3 rightly stalled, 1 wrongly stalled |

| Seed | What is known |
|---|---|
| 7200078 | Half of the calls reach a pruned backend with partial answers. It advances too slowly, with 429,000 calls, has a `stall_reason`, and is exact once that ends |
| 7200156 | The only endpoint begins to prune every call's old blocks. The stall has a reason, and ends with the fault |
| 7300006 | The chain is live, but the block check stays at block 0 after a workaround of single blocks, also without the faults. a4eafeac does the same. [Fixed](bug-last-resort-never-checked.md) |
| 7200178 | It took 3,000 calls in one run of each version, and 296,000 or over 70 s in the others. Not traced |
| 647224607 | At a4eafeac it made 550,000 calls for single receipts in 30 s. Not run again |

The rows `every_query_lacks_half*` and `queries_have_the_system_logs*` were reported to stall at some seeds. At a4eafeac, all 96 runs of seeds 2 to 9 were exact.
