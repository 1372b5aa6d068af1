# A required recheck does not end

**Found by** the scenario table under the new default, the promise checker, and an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| After an archive endpoint was replaced by a pruned one, a catch-up stalled without a reason | The new endpoint's pass began at its lowest unread block, which had the level already, and kept failing there | Blocks that have the level belong to a *late* pass with its own backoff |
| An endpoint both omits and invents logs: "the provider returns 64 events where 65 were saved", for good | The refetch may not have fewer rows, and the recheck, which would remove the false log, waited for the refetch | While the chain is stalled, the recheck also reads the blocks that wait for a repair |
| On a chain whose logs never have their header's hash, the watermark fell to the first event, in some runs of a test | The profile's sample had too few logs to show the trait, so the block check took all receipts for damaged. That removes the level, which used to be only a warning | A mismatch first tests a known log for the trait. On such a chain, receipts that fail only by their hash are no evidence |
| One of an endpoint's two backends has stopped, and refuses later blocks: 41,000 recheck calls instead of 72. A regression of the repeated checks | A query failed if any of its repetitions did, and each failure narrowed the ranges | Passes count for each query. One that lacks a block, or has had a response, is repeated as it is: 657 calls |
| 15% of the requests hang: block 1,922 of 20,000 after 60 s | No hedges, and a timeout of 30 s | Hedges. It ends after 24 s |
| 100 blocks in a row exceed the result cap: 30 s | Every eighth block failed the task | They count if the endpoint's other routes have them: 8 s |
| Only the queries have the system logs, and only the receipts half of the others: stalled for good without a root | One route had to have all stored logs | An endpoint's routes together confirm a block |
| Transaction fields and calls take the whole rate | The recheck had the lowest priority, or that of its block, which is above theirs | A required recheck goes before them, except those of new blocks |

**Tests.** The rows of `second_read/`, `test_blocks_that_wait_for_a_repair_are_rechecked_once_that_stalls`, `test_required_recheck_does_not_wait_for_the_old_blocks_that_a_new_endpoint_lacks`, and `test_required_recheck_goes_before_the_derived_data_of_lower_blocks`.
