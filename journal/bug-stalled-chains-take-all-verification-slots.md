# Stalled chains kept other chains from their recheck

**Found by** `test_wrong_network.py`, as soon as the recheck was required by default. Four of its 18 chains had saved every block, and had no watermark and no `stall_reason` for as long as the test ran.

**Cause.** A worker runs at most eight verification tasks of all chains. The task of a chain without a usable endpoint waits for a permit, and keeps its slot.

**Fix.** A chain whose watermark waits for verification may have one task for each of its passes, whatever the workers hold.

**Cost.** A worker can exceed eight tasks by two for each endpoint of such chains.

**Test.** `test_live_chain_keeps_its_events_and_resumes`.
