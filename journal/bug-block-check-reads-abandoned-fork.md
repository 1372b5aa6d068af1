# The block check took the logs of an abandoned fork for missing ones

**Found by** an independent tester (a model). A second URL, or one backend of the only URL, had stopped on a fork of 3 blocks. When the check reached it,
the watermark of an exact store fell to null, and the healthy endpoint was blamed.

**Cause.** Headers were read by number, and nothing tied them to the stored branch. The check of the endpoint's network that precedes a finding
may reach another backend, and vouches for a stopped node only up to 256 blocks below its head.

**Fix.** A finding counts only if its logs belong to its header, and that header has the stored hash or is served in 12 batches in a row that also show a stored
block above it. One batch is not enough, since a gateway may split it. Otherwise the block is read again after 10 s.

**Cost.** 24 calls for each finding. The check of an endpoint that stays on the fork goes no further.

**Test.** `test_log_of_a_backend_that_stopped_on_a_fork_is_not_missing`.
