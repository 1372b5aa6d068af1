# A catch-up waits for queries without an address (open)

**Found by** an independent tester (a model).

**Symptom.** A chain restarted 1,200 finalized blocks behind an honest node that limits only queries without an address. If they hung or took 8 s, the catch-up took about 50 s,
and 8 to 13 s before a74ade1. If those of over 20 blocks got HTTP 429, it took 35 to 82 s instead of 2 to 3 s. No event was wrong.

**Cause.** The first and the last ranges of a task wait for [their windows](bug-catch-up-not-audited.md). A failed window starts a search for the endpoint's limits, and
waits for it. There is no deadline, and the next range tries again.

**Rejected: a deadline of 5 s for the windows.** The three cases took 16 to 20 s. But it gives up the comparison on every slow endpoint. With 6 s for each `eth_getLogs`,
and queries with an address that omitted two thirds of the blocks, 208 events were missing below the watermark on 3 of 3 chains. Without the deadline, the watermark
stayed below the fault on all 3, for the 200 s of the run.

**Not tried.** Remembering a refusal. One transient timeout would then end the comparison for later catch-ups too.

A window without a response is now [replaced by a sample of blocks](bug-unanswered-window-passes.md). That would make a deadline less harmful, but the sample
covers at most 1,024 blocks, and a window of a quiet chain far more. So a slow endpoint still keeps its windows.

**Test.** The expected failure `test_catch_up_does_not_wait_for_hanging_queries_without_an_address`, which passes without the windows.
