# A fast chain with a factory sometimes took twice as long to go live

**Found by** a rerun of the script for [the chain that never went live](bug-factory-chain-never-goes-live.md), with 0.25 s blocks and 0.8 s of latency.
Most starts answered `latest` after 40 to 50 s, but 3 of 20 had not after 60 s. At a82ab7a, 1 of 26 took 100 s.

**Cause.** The follower reset its lag limit to 32 once it had all headers, although logs were still missing and the chain had grown during
that long step. A trace showed 33 blocks going back to the workers, and then another handover.

**Fix.** The limit is reset only after a step of at most 32 blocks that leaves nothing missing. With a factory it starts at 512, since
the base may trail by that much when discovery ends.

**Wrong guess.** The first change alone left 6 of 20 starts at 66 to 71 s. With both, 20 of 20 took 40 to 51 s.

**Cost.** After a first backfill with a factory, the follower may fetch 512 headers instead of 128.

**Test.** `test_lag_limit.py` shows the reset. Only the script shows the initial limit.
