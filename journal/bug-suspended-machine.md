# After a suspend of the machine, abandoned blocks were served

Found by an independent tester (a model). With an emulated suspend of 12 s and a reorg meanwhile, `latest` had the abandoned events for 3 s more.

**Cause.** The age of a head report was measured with `CLOCK_MONOTONIC`, which stops during a suspend.

**Fix.** `ChainReplica` uses `CLOCK_BOOTTIME`. Leadership needs no such change, since the store fences a deposed leader. No real suspend was run.

**Test.** `test_suspend_of_the_machine_counts_toward_the_age_of_a_report`.
