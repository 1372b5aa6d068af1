# `repair` gave a `first_event` table duplicate rows

**Found by** an independent tester (a model), as a regression of [retired rows](retaining-derived-rows.md). A repair of blocks 100 to 200 also corrected block 30. It exited with 0, and the table had 85 rows instead of 50.

**Cause.** The correction retired the rows from block 30 on. The refetch of block 100 read the known keys during that gap, so the gap's keys looked new. The gap was filled while its calls ran,
and the precondition looks for gaps only at the commit. I had relied on that precondition, and my seeded sequences had no operator's repair.

**Fix.** No step of an ordered timeline starts from a snapshot with a gap below it. The refetch waits for the gap, and reports its blocks if the gap is stalled. It costs that wait.

**Tests.** `tests/coordinator/test_derived_retention.py::test_repair_above_a_gap_gives_no_key_a_second_row`. The seeded sequences now have operator's repairs too.
