# A fast chain with a factory never went live

**Found by** an independent tester (a model). With 0.25 s blocks and 0.5 s of latency, the watermark stayed at the finalized block.

**Cause.** The follower needs all children through the base. While discovery got there, more than 32 blocks were finalized, so the
resuming poll raised the base again, and discovery started over.

**Fix.** Each handover of a following chain multiplies the lag limit by 4, up to 8,192, until the follower reaches the head. With a factory,
the first base counts too. A fixed limit of 512 was considered: it only moves the livelock to faster chains.

**Cost.** After a handover the follower may fetch up to the raised limit in headers, where the workers would have needed none.

**Test.** `test_chain_with_a_factory_goes_live_although_discovery_outlasts_many_blocks`. Two drafts that delayed only `eth_getLogs` passed
without the fix: discovery ended between two polls, so no poll counted as resuming.
