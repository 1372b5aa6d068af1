# The coordinator simulation hardly ever delivered a record of an abandoned branch

**Found by** `test_simulation_detects_a_removed_precondition`. After an unrelated change shifted the random numbers, none of its 500 seeds noticed the removal of `check_branch`.

**Cause.** That rule matters only if a reorg below finality cuts a record that a worker has fetched and not yet delivered. The model drew reorgs and
delays independently, so they coincided in about 1 seed of 500.

**Fix.** The model has an action that does both. The seeds, the steps and the assertions are the same. Now 6 of the 500 seeds notice the removal, and with
the rule in place all 1,000 seeds pass. The product did not change.
