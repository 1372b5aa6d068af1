# A node without old headers stalls a backfill above the chain's last log

**Found by** an independent tester (a model). A node with a range or result cap had all logs but no headers below block 7,000, and the chain
had no log after block 5,000. The backfill stalled there with "it does not have block 5099" in 5 of 5 runs. f1caf36 does the same.

**Cause.** Not traced. Without a later log as a witness, an empty range seems to need the header of its own last block.

**Open.** No fix was tried.

**Test.** `test_empty_ranges_above_the_last_log_are_read_from_a_node_without_old_headers` is an expected failure. It passes with all headers.
