# Events were wrong at the heights of a stopped backend's fork

**Found by** `benchmarks/provider_faults.py --head`, seed 396980788, in 3 of its first 17 runs. A fifth of the backends had stopped on a fork of 20 blocks, behind a gateway that splits batches. The range with the fork had 59 events instead of 63.

**Cause.** After a failover, blocks 2,981 to 3,166 went to the workers, and the stopped backend answered for its fork. A trace of the old code showed it in 1 of about 36 runs, with the same wrong digest:
the leader checked the fork's block 3,000, got the fork's header beside the right anchor 3,166, and committed the records. Behind split batches an anchor does not tie a response to a branch.

**Fix.** While polls show a backend at least 32 blocks behind the head, and at most 512 above the tip, the base stays below its head until the follower has indexed those blocks by their hashes.

**Cost.** Up to 512 blocks of a catch-up need a header each.

**Limits.** No poll may have reached that backend before the handover. That case and a first backfill are left to [the check of records](bug-split-batches-confirm-abandoned-logs.md).

**Test.** `test_workers_get_no_block_that_a_stopped_backend_has_on_another_branch`.
