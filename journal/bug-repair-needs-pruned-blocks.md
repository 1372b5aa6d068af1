# A repair needed blocks below its range, and stalled for good on a pruned provider

**Found by** an independent tester (a model).

**Symptom.** `repair` of one block that the provider has left the chain `stalled`, because its segment began below the provider's history. `prune` waited for that segment.

**Cause.** A request was widened to whole records, and a worker fetched all of a record. Nothing could end a request but its success.

**Fix.**

- A request has only its own blocks pending. A worker fetches from the first to the last pending block of a record, and copies its other rows (`Task.repaired_blocks`). A worker of an earlier release ignores that field, and fetches all. So does any worker if the stored object is damaged.
- An operator's request ends once it has needed pruned blocks for 60 s, in which their endpoints are tested again. One that has changed a creation goes on, since its records would disagree.

**A trap.** A removal was allowed if the answer had an earlier log, which showed that the endpoint has the block. Copied rows would have passed for such a log. They don't count, and the endpoints are asked for the last of them instead.

**Cost.** One query for a repair that removes a log and has no other evidence. A repair no longer corrects the rest of a segment by chance.

**Tests.** `tests/end_to_end/test_repair_after_pruning.py`, and in `test_repair_tracker.py` `test_attempt_counts_only_for_the_blocks_that_it_has_fetched` and `test_command_for_pruned_blocks_is_abandoned`.
