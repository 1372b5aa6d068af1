# A narrowing `apply` and a repair waited for each other

**Found by** an independent tester (a model). An `apply` removed an event while a `repair` of the last 200 blocks ran, or while the volume was absent. The source's whole history was
requested again. The provider had pruned it, so the chain stayed stalled, in the first case also after a restart.

**Cause.** Any repair request stopped all copies, and so did any corrected child for the rest of the term. The blocks were then leased as fetches, which were never taken back.
The repair in turn waits for its range of the new part, which lay behind those fetches.

**Fix.** Copies stop only at the first suspect block: that of a range under repair, of a corrected child, or of a damaged record of the origin. The provider must serve that block for the repair anyway.
A fetch that has made no progress is cancelled once its blocks can be copied.

| Option | Outcome |
|---|---|
| Wait for the repair instead of fetching | Rejected. A removed origin stays pending until the request ends, which waits for the new part. The repair of a nested source can also need children that wait for the copy |
| A limit for each origin during the repair of a range | Rejected. A grandchild's rows could be copied before its parent's missing child is found |
| Cancel the fetches among the obsolete tasks, at each heartbeat | My first version. Before a chain is first live, that would have cancelled the active config's repairs twice a second |

**Cost.** The blocks above a running repair are still fetched, although a later copy would do.

**Tests.** `tests/coordinator/test_copies_beside_repairs.py`.
