# A returning source undid the child that an automatic repair had found

**Found by** an independent tester (a model). A factory's lost segment was replaced with a further creation. After an `apply` gave the children a removed event back, 44 of 7,303 events were missing.

**Cause.** Only the repair of a range dropped removed sources. That of an object and a late child corrected only the sources in use.

**Fix.** Before any commit that corrects saved rows, the leader drops the removed sources of those blocks and their descendants. For an unreadable record it takes
other row counts or children as proof, so [a briefly missing segment](bug-missing-segment-prunes-removed-source.md) still deletes nothing.

**Cost.** Such a source is fetched again from that block when it returns, and the correction can take one more attempt.

**Limit.** Nothing proves a change if the replacement of a lost segment has other rows but as many, and no source in use has its children.

**Rejected option.** An ordinary repair of the range would also drop them, but could stall on rows that it may not remove.

**Test.** `test_child_of_a_replaced_segment_is_found_for_a_returning_source`.
