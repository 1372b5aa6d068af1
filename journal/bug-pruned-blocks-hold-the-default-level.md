# Pruned blocks kept the default level from taking effect

**Found by** the work on [requiring the recheck](requiring-the-recheck.md), which left it open.

**Symptom.** After an upgrade, the provider no longer had blocks that were read once. The chain was `stalled`, and no later `apply` took effect.

**Cause.** The new default is a config change, which waits until every saved block is rechecked.

**Fix.** While a config raises the level from `"fetched"`, each recheck first searches for the start of its endpoint's history, as admission does, and again after a failure. A bisection of the stored logs corrects that estimate. Blocks that the active config serves and that every endpoint has pruned get the mark `waived`.
The watermark passes them, and `rechecked_block` does not. The background recheck still tries them. The mark is stored like a pass, so the format is the same. An API node of an earlier release refuses those blocks until it is upgraded.

| Tried first | Why it failed |
|---|---|
| Waive the blocks below the pool's `history_start` | Only a fetch runs admission, and none follows the backfill |
| Waive the blocks on which every recheck has failed twice | The recheck starts at the lowest block again every 10 to 30 s. In 120 s it got to block 305 of 1,000 pruned ones |
| Take admission's estimate alone | An independent tester (a model) pruned silently. The estimate lay 9 blocks below a pruned log, and a second search found nothing and replaced it: 11 of 11 chains stalled |
| Search only after a failure | A provider that answers `[]` to a range that starts in pruned blocks looked as if it omitted logs, and the refetch of all its blocks stalled |

The search's finding is kept from the pool, where nothing would ever test it again.

**Cost.** A config that names `"rechecked"` is waived as well, since the store does not tell it from the default. No block becomes readable that was not before.

**A source that returned later** stalled in the same way, as an independent tester (a model) showed: it had been removed before the level rose, so it got no mark.
The search and the waiver now also apply to a returning source that one of the last 16 configs served under `"fetched"`, or to a narrower copy of one, which my first version missed. A waiver at the level's rise would have missed a provider that prunes afterwards.

**Test.** `tests/end_to_end/test_default_level_after_pruning.py`. It has a provider that refuses pruned blocks, and one that answers `[]`.
