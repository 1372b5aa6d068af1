# An endpoint that was removed and added again forgot what it had served

**Found by** an independent tester (a model).

**Symptom.** An endpoint had omitted logs unnoticed. One `apply` removed it or its chain, and the next added it again. The audit then found the fault,
but the backfill was not fetched again, and 35 events stayed missing.

**Cause.** The pool saved only the state of configured endpoints, which includes the blocks that each has served.

**Fix.** It keeps a removed endpoint's state under a marked key. A new endpoint of the same chain and host takes over its served, suspect and pending blocks.

Another tester then replaced the endpoint by a second path of its host, and added the first again. The second had taken over the blocks, and 35 events stayed missing.
So a new endpoint also takes the served blocks of the configured endpoints of its host. A finding may then repair blocks that it never served.

**Rejected.** Restoring the whole state: after a `prune` the blocks are fetched anew, so a passed block check no longer holds.

**Cost.** The entry stays until its host returns. Blocks that were suspect at the removal may be fetched twice.

**Limit.** A chain that returns with only other hosts takes over nothing.

**Tests.** `test_endpoint_that_returns_beside_its_successor_answers_for_the_blocks_that_it_has_served` and `test_returning_endpoint_answers_for_the_blocks_that_it_has_served`.
