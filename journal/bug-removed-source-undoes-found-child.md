# A returning source undid the child that an automatic repair had found

**Found by** an independent tester (a model). A factory's lost segment was replaced with a further creation. After an `apply` gave the children a removed event back, 44 of 7,303 events were missing.

**Cause.** Only the repair of a range dropped removed sources. That of an object and a late child corrected only the sources in use.

**Fix.** Before any commit that corrects saved rows, the leader drops the removed sources of those blocks and their descendants. For an unreadable record it takes
other row counts, digests or children as proof, so [a briefly missing segment](bug-missing-segment-prunes-removed-source.md) still deletes nothing.

**Cost.** Such a source is fetched again from that block when it returns, and the correction can take one more attempt.

**Still open.** A second tester got past the row counts with a creation that had another address, so digests now count too. If the lost segment also held the removed source, its digest
cannot be compared, and the tester's case still lacks the child (the test's `xfail` case). That needs a digest for each source: dropping without proof is the earlier bug.

**Rejected option.** An ordinary repair of the range would also drop them, but could stall on rows that it may not remove.

**Test.** `test_child_of_a_replaced_segment_is_found_for_a_returning_source`.
