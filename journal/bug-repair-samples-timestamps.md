# A repair exited with 0 and left wrong timestamps

**Found by** an independent tester (a model). Blocks 101 and 1,081 had wrong timestamps from headers. After the one repair that `verify` printed for both, 5 of 16 chains still served them.

**Cause.** A repair compared 256 random timestamps of its range with their headers.

**Fix.** It compares all of them, page by page, until one differs.

**Rejected.** Discarding the range's timestamps without a comparison would give consumers a rollback at each repair.

**Cost.** A header for each stored timestamp of the range, derived ones included. A new leader starts the comparison again.

**Test.** `test_repair_finds_each_wrong_timestamp_of_a_wide_range`.
