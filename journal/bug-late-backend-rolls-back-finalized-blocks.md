# A late backend rolled back finalized blocks after a reorg of the tip

**Found by** seed 1350 of 2,000 in `test_stopped_backend_simulation.py`. It was not tried on real processes.

**How it showed.** With a configured `finality_depth`, a backend far behind replayed a branch that had been abandoned long before. The finalized block fell from 216 to 155.

**Cause.** Such a branch grows, so only a probe for the stored tip prevented the rollback. An ordinary reorg had just replaced that tip on the healthy backend.

**Fix.** A head below the finalized block causes no rollback while any backend has that block. Higher heads get no such probe, since a stopped backend
could then hold back a real reorg for good.

**Cost.** Behind a stopped backend, a real reorg below finality waits until its branch reaches the finalized height.

**A wrong guess.** Seed 153 looked like a stall. Its backfill only needs more than the model's 5,000 steps.

**Test.** `test_late_backend_replaces_no_finalized_block_after_a_reorg_of_the_tip`.
