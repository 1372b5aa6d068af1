# After a reorg, a stopped backend kept `latest` refused

**Found** by the developer (a model), while tracing an expected failure in which 70% of the requests reach a stopped backend. That test's 30 s are [the wait of the fork choice](undecidable-branches.md), and stay.
But once the rollback had come, the follower was barely faster than the chain. In the next minute, 0 to 15% of the reads were answered, in eight seeds.

**Cause.** For 60 s after a failed read, each read requests its headers again. A backend without those blocks failed the read at once, which started another 60 s.

**Fix.** If no fresh header is served, the read uses the known one. The same seeds answer 94 to 100%.

**Test.** `test_latest_returns_after_a_reorg_although_70_percent_of_requests_reach_a_stopped_backend`.
