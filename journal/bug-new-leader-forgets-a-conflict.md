# A new leader confirmed a branch that the last one had refused

**Found** by the developer (a model), by giving the simulations their 40 seeds back. Nine of ten requests reach backends that are 12 s late. In 8 of 300 seeds, abandoned blocks were readable over 5 s after a poll had shown the reorg, each time after a failover.

**Cause.** The shown heads end with their term. The new leader's 17 requests miss the one prompt backend in one of six starts.

**Fix.** In all eight, the last confirmation was below the stored tip, or 10 blocks or more below its own head. After such a one, the first sample has up to 128 requests, within 2 s of the rate. Now 0 of 300 seeds are wrong.
Storing the conflict itself would need a new format.

**Cost.** Up to 112 more calls for each endpoint when a term starts during a conflict or a catch-up.

**Test.** `test_new_leader_looks_for_the_rare_backend_of_a_conflict_that_the_last_one_has_left`.
