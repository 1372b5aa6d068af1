# The backfill of an added source downloaded saved events again

**Found by** a review, in which a restart that added a source reread 46,000 to 57,000 of 600,000 saved logs. Its set-up was not recorded.

**Cause.** Under a range cap, a quiet filter is widened with [sentinel events](completeness-witnesses.md), about 100 logs a response.
They came from a sample of all logs, in which the busiest events are often those of the other sources. We first suspected the audit, but
without a cap the simulator served only 10,000 to 13,000 more logs than the new source has, beside 518,000 saved ones. With a cap of 100
blocks, a mock served 78,000 of 600,000.

**Fix.** A task names the sources that have records in its blocks (`Task.saved_mask`), and no event with one of their topics becomes a
sentinel. A repair still uses all events. In the test, the rereads of 20,000 saved logs fell from 22,473 to 1,357, which are the samples.

**Cost.** Where the saved sources are the chain's only active contracts, the added source's sparse ranges take about 2 calls instead of
1.2 to 1.3, and are proven by agreeing responses and checks, like those of any chain without other logs.

**Not changed.** The audit reads whole blocks, so its samples grow with their size: about 120,000 logs at 2,000 logs a block.

**Test.** `tests/end_to_end/test_added_source_rereads.py`.
