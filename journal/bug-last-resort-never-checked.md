# An endpoint that is read block by block got no block check

**Found by** the campaign, with seed 7300006 under `--rare --no-root`: the chain was live, and one endpoint's `checked_block` stayed null.

**Cause.** The planner asks the pool which endpoints have a range, and the pool leaves out a last resort beside any other endpoint. Only the recheck had an exception. The other endpoint had checked every block, so no answer was wrong.

**Fix.** A last resort whose workaround is to read single blocks gets its block check in the background, since that reads blocks in the same way. It must be healthy, and not trail the others, because it might then be on a fork.

**Cost.** That endpoint gets the calls of its block check, like any other. The seed took 14,184 calls instead of 8,333, and is right.

**Test.** `test_endpoint_that_is_read_by_blocks_gets_its_block_check_unless_it_trails`.
