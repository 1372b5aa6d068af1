# Repairs deleted the events of removed sources

**Found by** reading, after [the same loss above `end_block`](bug-records-above-end-block.md), and then shown on `chainfill run`.
Three sources were removed and not pruned. The volume was absent for 112 s, during which a `backup --segments` reported its segments. All but 43 of their 22,293 events were gone when
it returned, and the provider had pruned them, so the sources could not be added again.

**Cause.** No task can fetch a removed source, so every repair dropped what it could not replace.

| Path | Before | Now |
|---|---|---|
| An object counts as lost | Dropped the removed sources in its blocks, also from intact records | Keeps them, unmarked |
| The repair of a range ends, an automatic one too | Dropped them from its first block on | Marks its blocks as unchecked |
| Saved rows are corrected | The same, in an entry before the correction | Marks the changed blocks in the same entry |
| A child set is corrected | Discarded the removed descendants | Marks them from that block on |

**Fix.** Only `prune` deletes a removed source. [The marks](bug-removed-source-undoes-found-child.md) existed already: such blocks are neither served nor copied, and are repaired when
the source returns. The descendants of a marked source with children are marked through their last block, since they may return under a parent that is fetched anew and compared with nothing.

| Option for a lost object | Outcome |
|---|---|
| Mark its blocks | Rejected. After the volume's return, intact events would need a provider that still has them |
| Keep its request pending | Rejected. Any request stops copies and counts as work, and each merge search tests every record against every request |
| End the request and remember nothing | Rejected. The merge planner would choose the same unreadable run for good, and a copy from it would never end |
| End the request, and keep the key in the leader's memory | Chosen. Merges and copies avoid the record, and a check every 10 s notices its return |

**Cost.** A source that returns with false events stalls the chain until the operator runs the `repair` of the reason. It used to be fetched again unasked, for which reason an earlier review had rejected the marks. But a loss is worse than a stall that names its remedy.
A segment that is really lost counts as missing until `prune`, and if its source returns, reads get 503 until it is repaired. The returning source fetches only the marked blocks
again, and no longer all later ones. No new format.

**A regression that I found by reading.** The fetch of a timestamp reads a stored log of its block from every record, so a lost record that now stays would have refused the timestamps of all sources there.
It skips such a record. The background completion of that page still waits for it, while queries fetch what they need.

**A regression that a tester (a model) found.** The check of a returning source found a changed creation, and the removal of a false one was refused. That held the watermark of the *active* config below the block, for unrelated sources too.
A pending config's unchecked blocks no longer count for that bound, since their marks hold that config back anyway.

**A regression that CI found.** The repair of a returning source comes after its config's proposal, and from then on a repair counted for every source of that version, whose earlier parts are unknown.
A consumer of another source got a needless rollback. It now counts only for the sources that can share a log with the repaired part. `test_source_that_returns_after_a_repair` shows it.

## The audit

| What else acts on a loss | Finding |
|---|---|
| A page of transaction fields or calls | It is retired, and copied back if it returns |
| A page of timestamps | I let it be dropped, since pruned nodes keep headers. [Not all do](bug-absent-volume-drops-timestamps.md) |
| Children that cannot be compared | Their digests decide. Only without those are the dependent sources in use fetched again, from a provider that has just served the first block |
| A record that a deep reorg or a corrected child cuts | **Open.** After 90 s it is dropped whole, since only its rows tell the count below the cut. [Waiting for good deadlocks](bug-one-failed-read-drops-saved-rows.md) |
| A record of the head across a lowered `end_block`, whose parent changed | It loses its blocks above `end_block`, which were saved unfinalized |
| Replication, scrubbing, garbage collection | They report a loss, and delete only objects without a record or surplus copies |

**Tests.** `tests/coordinator/test_removed_sources.py`. The operator's model of `test_simulation.py` now repairs returning sources.
