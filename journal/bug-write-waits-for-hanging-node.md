# A write waited 18 s for a storage node that hung

**Found** by an independent tester (a model), and [left open](independent-test-of-the-redesigns.md) with an expected failure.

**Cause.** A node whose status is late is passed over. The remaining targets then have no slack: with two zones chosen of three, the write needs both, and waited for the whole transfer timeout of one that hung.

**Fix.** If such a write has no quorum after 1 s, the store asks the passed-over nodes for their status each second, and sends a further copy to the first that answers. A write whose targets are complete and in different
zones gets no substitute, since one hanging node can't hold it, and a hedge of every slow write would add load to a saturated network.

**Test.** `test_write_to_a_hanging_zone_moves_to_one_whose_status_had_failed` in `tests/storage/test_direct_replication.py`.
