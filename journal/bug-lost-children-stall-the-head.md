# Lost children stalled the head for 130 s, or for good

**Found by** an independent tester (a model). Two factory sources shared their discovery records, one was removed, and the records' objects were lost.

| Cause | Fix |
|---|---|
| The repair waited 90 s for the loss to be confirmed, and then for the rest of its retry backoff | A confirmed loss cancels the backoffs |
| Meanwhile, tasks that waited for those children filled every slot of the workers, so the repair was never assigned again. A rerun of the tester's case showed this | A repair of children may exceed a worker's capacity, unless it lies above a running one |
| The stored digest and checksum also cover the removed source, so nothing proved that the children were unchanged | A record has a digest of each source's children. The leader adds them to clipped records and to those of earlier releases |
| The removed source still refers to the lost object, so the request lasts 90 s, and workers waited for its end before they loaded the replacement | The request says when no source in use needs the object |

Equal row counts and two equal fetches were considered as the proof. A provider that swaps one child for another passes that, and the new child's events would be missing.

**Cost.** One trailing field of a record, and one kind of log entry. If the objects are lost before this release has read them, as in a restore of an older backup without its segments, the 90 s remain.

**Tests.** `test_confirmed_loss_ends_the_backoff_of_a_repair`, `test_repair_of_children_gets_a_worker_whose_slots_are_full`, `tests/end_to_end/test_lost_children.py`
and `tests/coordinator/test_child_digests.py`.
