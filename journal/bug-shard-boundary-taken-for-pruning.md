# A shard boundary just above the start of a range was taken for pruning

**Found by** the provider fault campaign, seed 789928401.

**Symptom.** An endpoint served a range from the shard of its first block. The chain stalled with "its log history starts at about block 28324",
although the endpoint had all older logs. The next audit ended the stall, and the next query brought it back.

**Cause.** The diagnosis tells a boundary from pruning by logs below it, and read only the faulty query's own lower blocks. That query began
2 blocks below the boundary, and those had no log.

**Fix.** If they have none, it reads a window below the boundary that is as wide as the query. Only logs strictly inside it count, since a pruned node may
add those of a range's first and last block. That is the evidence by which a later audit already ended the stall.

**Cost.** One more query before a verdict of pruning.

**Wrong guess.** That it was a regression, because one run of b550dd0 passed. That commit has the same rule; where the query starts depends on timing.

**Tests.** `test_shard_boundary_just_above_the_start_of_a_range_is_no_pruning` and
`test_pruned_node_that_adds_the_first_block_of_a_range_has_no_shard_boundary` in `tests/ingest/test_capped_diagnosis.py`.
