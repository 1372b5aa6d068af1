# The search for a deep reorg's ancestor needed every segment

**Found by** `test_deep_reorg_waits_for_the_segment_that_it_cuts`, after that search had been extended to the stored rows. It was never released.

**Cause.** An unreadable segment failed the search before the rollback's own rule was reached, by which a lost segment is discarded. A lost one would have stalled the chain for good, since a repair needs the stored branch.

**Fix.** The search follows the same rule: it waits for the segment, says so, and skips it once it counts as lost.

**Test.** That one, and `tests/coordinator/test_shared_row_search.py`.
