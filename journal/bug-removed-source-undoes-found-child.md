# A returning source undid the child that an automatic repair had found

**Found by** an independent tester (a model). A factory's lost segment was replaced with a further creation. After an `apply` gave the children a removed event back, 44 of 7,303 events were missing.

**Cause.** Only the repair of a range dropped removed sources. That of an object and a late child corrected only the sources in use.

**Fix.** Before any commit that corrects saved rows, the leader drops the removed sources of those blocks and their descendants. For an unreadable record it takes
other row counts, digests or children as proof, so [a briefly missing segment](bug-missing-segment-prunes-removed-source.md) still deletes nothing.

**Cost.** Such a source is fetched again from that block when it returns, and the correction can take one more attempt.

**Second cause.** A second tester got past the row counts with a creation that had another address, so digests count too. But if the lost segment also held a removed
source, no digest covers the replaced rows alone, and that tester's case still lacked the child. By reading, the same followed if a source was removed during the follow-up
repair, or if only its lost children were dropped and the later events that they had filtered stayed.

**Second fix.** In all three cases the commit marks the removed sources' saved blocks as unchecked (`SetUncheckedBlocks`). Such blocks neither count as saved nor are
copied. When the source returns, the leader repairs its records there and then clears the mark. Meanwhile the previous config keeps answering.

**Cost.** One more mutation and checkpoint field. The returning source needs a provider that still serves those blocks, also if the segment was missing only briefly.
If the provider returns fewer events than were saved, the chain stalls with the `repair` command that accepts them.

**Rejected options.** Dropping without proof is the earlier bug. A digest for each source would cost every worker time, and no existing record has one.

**Tests.** `test_child_of_a_replaced_segment_is_found_for_a_returning_source` and the test after it in `tests/end_to_end/test_repair_isolation.py`, and
`test_events_after_lost_children_of_a_removed_source_are_repaired_before_they_are_read`.
