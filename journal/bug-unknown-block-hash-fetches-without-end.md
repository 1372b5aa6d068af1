# An unknown `blockHash` made the leader fetch headers without end

**Found by** an independent tester (a model), with a stuck `finalized` tag.

**Cause.** The request extends the run of hashes down to the last 256 finalized blocks. A stuck finalized block lies any distance below the run,
so the leader fetched and stored the hash of every block in between.

**Fix.** The run is extended only if it starts at or below the finalized block, which bounds it at 255 hashes.

**Cost.** While finality is stuck below the run, the hash of a block there without a saved event is refused.

**Test.** `test_run_grows_by_at_most_the_last_finalized_blocks`.
