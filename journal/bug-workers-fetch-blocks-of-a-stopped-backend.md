# Events were wrong at the heights of a stopped backend's fork

**Found by** `benchmarks/provider_faults.py --head`, seed 396980788, in 3 of its first 17 runs. A fifth of the backends had stopped on a fork of 20 blocks, behind a gateway that splits batches. The range with the fork had 59 events instead of 63.

**Cause.** Not proven. In the failed runs a failover followed the rollback, and the fork's heights seem to have gone to the workers. Behind split batches an anchor does not tie their responses to a branch.
No run with a trace of the commits showed the wrong digest.

**Fix.** While polls show a backend at least 32 blocks behind the head, and at most 512 above the tip, the base stays below its head until the follower has indexed those blocks by their hashes.

**Cost.** Up to 512 blocks of a catch-up need a header each.

**Limits.** No poll may have reached that backend before the handover. A first backfill does not look for it.

**Test.** `test_workers_get_no_block_that_a_stopped_backend_has_on_another_branch`.
