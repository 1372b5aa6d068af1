# Lost children stalled the head for 130 s, or for good

**Found by** an independent tester (a model). Two factory sources shared their discovery records, one was removed, and the records' objects were lost.

| Cause | Fix |
|---|---|
| The repair waited 90 s for the loss to be confirmed, and then for the rest of its retry backoff | A confirmed loss cancels the backoffs |
| Meanwhile, tasks that waited for those children filled every slot of the workers, so the repair was never assigned again. A rerun of the tester's case showed this | A repair of children may exceed a worker's capacity, unless it lies above a running one |

**Still open.** The 90 s remain. The stored digest and checksum also cover the removed source, so nothing proves that the children are unchanged, and the
correction drops all rows that depend on them. A digest for each source would be a format change, and would not help existing records.

**Tests.** `test_confirmed_loss_ends_the_backoff_of_a_repair`, `test_repair_of_children_gets_a_worker_whose_slots_are_full`, and the expected failure in
`tests/end_to_end/test_lost_children.py`.
