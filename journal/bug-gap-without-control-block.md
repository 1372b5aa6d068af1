# The audit saw skipped log indexes, and still missed the pruning

**Found by** `benchmarks/provider_faults.py`, seed 789928485. The endpoint had pruned half of the contracts below block 38,446. The chain went
live without a warning, with about a sixth of its events. That happened in 6 of 26 runs, and in 4 of 25 at b550dd0, so it was no regression.

**Cause.** A block that skips a log index counts as incomplete only if another block's bloom has equaled that of its logs. The audit tried
one such control for each window: its lowest block without a gap. That block lies in the pruned history too, and it may lack its *last* log,
which leaves no gap. Then no bloom was exact, and the gaps counted for nothing. Reading the code showed two more ways to lose that evidence:

- One null or failed header of the gapped block left the window without a reading.
- The check for a cure ran concurrently with the window that shows the endpoint's numbering. If it was faster, it judged the gapped block
  complete. The history was then audited again from its start, with a new chance to miss the pruning.

**Fix.** If a window has a gap, `find_pruning` tries up to 4 more times to read a gapped block, and reads up to 8 more controls, the newest
first. The check for a cure first learns the numbering. Then 60 of 60 runs of the seed stalled, as they should.

**Cost.** Up to 8 headers for each history audit of a chain that has gaps and no exact blooms. Up to 4 windows for each check for a cure.

**Tests.** `test_index_gaps_show_pruning_although_*` and `test_block_with_an_index_gap_is_cured_only_by_its_log`.

**Wrong guess.** The seed's misleading batch error and its failed calls looked like the cause. Every traced miss had read the gapped block.
