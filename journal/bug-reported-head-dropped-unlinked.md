# A reorg that only a worker had seen was dropped while it could not be linked

**Found** by the developer (a model), while tracing a rare failure of `test_reorg_that_only_a_worker_has_seen_disputes_the_branch_of_a_stopped_backend`.

**Cause.** Such a head stays a rival for 10 s, but only once it was linked. If the leader's reads of its ancestors failed, 32 polls of the stopped backend dropped it, and the abandoned tip was confirmed again.

**Fix.** An unlinked one stays for 10 s too.

**The test's own fault** was another. It slept for 5 s, then waited for four polls, and its read waited for 3 s more. Under load that passed the 10 s, and it failed again with the fix. It now reads at 5 s, without waiting.

**Test.** `test_reported_head_disputes_the_tip_for_10_seconds_also_if_it_cannot_be_linked`.

## Lost again by the padded probes

When the workers' probes were [padded to a full packet](bug-cluster-fault-counts-as-silence.md), they no longer equalled the call whose result is reported as a head. So a reorg that only a worker saw was missed again, and the stopped backend's branch was served.
The same test caught that in CI. The padded call now counts too. My first guess was the machine's load, as before; the test failed without it, and a bisection found the commit.
