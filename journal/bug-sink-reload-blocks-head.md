# Other tables stopped following the head during a load

Found by an independent tester (a model). After an `apply` they paused for 14 to 18 s.

**Cause.** A changed range was replaced in the transaction that corrects all tables, with no deadline. And a table counted as following the head only above finality, which a finalized copy never is.

**Fix.** A replacement of over 10,000 blocks that takes over 2 s lowers its table's watermark, and the rest is loaded like new blocks. A table near the end of a finalized copy follows the head too.
That was not enough under `finality_depth = 0`, where finality trails `to_block` and overtakes the table, so the sink also remembers that it has reached the head.
At first the deadline applied to every replacement and included lock waits, so a repair of 6 blocks behind `CREATE INDEX` reloaded the table.
Replacing the range beside the other tables was rejected: a table has one watermark, so it cannot have a gap between two commits.

**Cost.** After a long replacement, that table's later blocks are loaded again.

**Tests.** `test_long_replacement_lowers_only_its_own_watermark`, `test_tables_of_a_finalized_copy_follow_the_head_during_a_long_load`.
