# A coordinator that had just failed took chains back at once

**Found** by reading, in the search for [a chain that had nine leaders in 2 minutes](promise-checker.md#open).

**Cause.** A member that has failed gets chains only after 10 s, and each move doubles a chain's wait for the next. But every coordinator proposes tables from its own memory, and a restarted one has none.
It took itself and all others for new members, which get a share at once, whatever the chains' backoffs. So each restart moved chains twice.

**Fix.** A coordinator that leads no chain proposes no move for balance. Its peers do, with what they know.

**The nine leaders** were at 0f79e469, before chains [that are catching up were pinned](work-follows-demand.md#moves), and before [a provider's random delays](bug-random-delays-move-chains.md) stopped moving them.
That workload and seed [passed at a4eafeac](tests-loosened-in-0-2-0.md), so which of these was the cause stays unknown.

**Moves in a cluster's first 20 s remain.** The first coordinator can't know how many will follow, so it either keeps chains waiting or gives some up later. Joining the arrivals of 1.5 s into one move would halve the moves of eight
coordinators, by calculation, but real machines arrive over 8 s. It was not built.

**Tests.** `test_member_that_keeps_failing_does_not_take_chains_by_its_own_decision` in `tests/coordinator/test_placement.py`. `tests/end_to_end/test_chain_leaders.py` again requires that an `apply` moves fewer than five chains.
