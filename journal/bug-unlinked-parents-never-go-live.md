# A chain with unlinked parents and moving finality never went live

**Found by** an independent tester (a model).

**Cause.** The first broken link has to last for 8 s. Each poll of that wait counted as a failed step, which cut the lag limit to 0.
Every check of finality then raised the base, and the wait began again with another link.

**Fix.** The wait has its own error, `PendingLinkError`, which does not shrink the step. On a chain that finalizes over 32 blocks in 8 s,
the [growing lag limit](bug-factory-chain-never-goes-live.md) ends the loop.

**Test.** `test_chain_with_unlinked_parents_goes_live_while_finality_moves`.
