# `prune` freed nothing on full disks

**Found by** an independent tester (a model), also in 0.2.0. With full storage disks, `prune --yes --wait` exited with 1 after 93 s, and blamed the workers. None of 2.5 MB was freed, although 1.6 MB were segments without a reference.

**Cause.** The deletion began only once every shared segment had been rewritten, and the rewrites needed its space. The cause in the message came from the chain's `stall_reason`, which a merge never sets.

**Fix.** While a rewrite fails, the pruner deletes what is unreferenced, once after each step of progress. The message has the workers' error.

**Wrong guess.** I first used the error of the last failed merge. But a worker retries an upload without end, and reports the error only in its heartbeat.

**Tests.** `tests/coordinator/test_prune_on_full_disks.py`.
