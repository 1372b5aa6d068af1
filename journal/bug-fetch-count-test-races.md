# The test of what an `apply` fetches failed now and then

**Found by** `test_additions_fetch_only_their_own_events_and_undoing_them_fetches_nothing`, in 4 of 17 runs with five at a time on two cores.

**Cause.** Two runs were served 37,000 and 41,000 events instead of 30,000, against a limit of 35,000. A scan by topics also returns the events of contracts that are already saved,
and how long a task scans depends on a race with discovery. By their logs, the two others failed at the undo, in a term that had lasted a minute, when the block check begins to read saved blocks.

**Wrong guess.** That the block check caused the first kind too. A pause of 52 s before the changes did not show it.

**Fix.** The test was wrong to count either. Its provider now demands addresses, and the block check is off. Its limits are unchanged. Under the same load, 15 of 15 runs passed, with 25,586 to 25,643 events.

The provider with scans by topics [runs again](loosened-tests.md#third-check) beside that one.
