# `init` added a contract to a source that had ended

**Found by** an independent tester (a model): exit code 0 and "Added", and none of its 39 events was indexed.

**Cause.** The contract inherits the `end_block` of the source that it joins, and nothing looked at that.

**Fix.** `init` checks the resulting config, for the chain, the source and the child source. An `end_block` below `--start-block` is refused, and any other gets a warning.

**Cost.** None.

**Test.** `test_inherited_end_block_is_refused_or_named`.
