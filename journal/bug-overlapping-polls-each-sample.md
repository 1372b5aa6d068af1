# Every overlapping poll sent its own samples after a restart

**Found by** an independent tester (a model), as a regression of [the rival heads](bug-stopped-backend-brings-back-its-branch.md). At 10 calls a second and 0.5 s of latency, `latest` was refused for 20 s after a restart instead of 4.6 s.

**Cause.** A poll sends 16 samples until a step has ended. Behind a slow provider polls overlap, so each did, and the first step's calls waited behind them.

**Fix.** No poll overlaps one that has to sample. The tester's case is refused for 7.6 s.

**Rejected.** Sharing one set of samples. A poll takes the highest sample as its head, and would confirm one that was read before it began.

**Cost.** The 16 samples still take 1.6 s of that rate.

**Test.** `test_only_one_poll_samples_the_heads_after_a_restart_behind_a_slow_provider`.
