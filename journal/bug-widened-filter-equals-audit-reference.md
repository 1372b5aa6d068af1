# The audit compared an unfiltered query with itself

**Found by** the provider fault campaign, seed 531929084. One endpoint omitted 30% of the logs from range queries without topics. The chain went
`live` without up to 15% of its events, in 4 of 14 runs, although every source has topics.

**Cause.** Under a range cap, a quiet filter is widened with other contracts' events. If the chain had few logs, it was widened to all logs.
That is the very query that the audit takes as its reference, so both lacked the same logs and agreed. The receipts showed the fault, but
the history audit then tested the source's own filter, which was not affected.

**Wrong guess.** We first blamed the scenario's silently pruned backend. It begins only after the backfill, and the loss remained without it.

**Fix.** A widened filter only gains addresses and topics, and keeps its conditions. A source's own filter without a condition is the one that the history audit
compares with receipts, so it does not share the mistake. Afterwards 30 of 30 runs were exact.

**Cost.** At most 8 events witness a range, so a chain with many rare events may take more calls. One run each of the floor rows `range-cap-2000`,
`range-cap-10-active` and `rare-events-active` showed no increase.

**Test.** `test_fault_of_queries_without_a_condition_loses_no_log`.
