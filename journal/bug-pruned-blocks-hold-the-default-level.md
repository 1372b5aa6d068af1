# Pruned blocks kept the default level from taking effect

**Found by** the work on [requiring the recheck](requiring-the-recheck.md), which left it open.

**Symptom.** After an upgrade, the provider no longer had blocks that were read once. The chain was `stalled`, and no later `apply` took effect.

**Cause.** The new default is a config change, which waits until every saved block is rechecked.

**Fix.** While a config raises the level from `"fetched"`, a failing recheck searches for the start of its endpoint's history, as admission does. Blocks that the active config serves and that every endpoint has pruned get the mark `waived`.
The watermark passes them, and `rechecked_block` does not. The background recheck still tries them. The mark is stored like a pass, so the format is the same. An API node of an earlier release refuses those blocks until it is upgraded.

| Tried first | Why it failed |
|---|---|
| Waive the blocks below the pool's `history_start` | Only a fetch runs admission, and none follows the backfill |
| Waive the blocks on which every recheck has failed twice | The recheck starts at the lowest block again every 10 to 30 s. In 120 s it got to block 305 of 1,000 pruned ones |

The search's finding is kept from the pool, where nothing would ever test it again.

**Cost.** A config that names `"rechecked"` is waived as well, since the store does not tell it from the default. No block becomes readable that was not before.

**Test.** `tests/end_to_end/test_default_level_after_pruning.py`. It now waits for the activation, since the chain is `stalled` for the few seconds before the search.
