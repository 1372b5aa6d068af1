# A backfill with a few logs without topics sometimes does not end in time (open)

**Found by** `test_block_with_a_log_without_topics_is_read_from_receipts`. Its case with `null` topics on real logs exceeded 25 s in 2 of 31 runs.

**Cause.** Not traced. One guess is that the audit meets a damaged block, and then has the whole history read block by block. Earlier builds were not compared.

**Test.** That test counts only a timeout with damaged real logs as an expected failure, not one with stray logs. Its comparison of the events still applies.
