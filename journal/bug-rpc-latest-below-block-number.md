# `eth_getLogs` through `latest` ended below `eth_blockNumber`

Found by an independent tester (a model). With one of a node's API processes paused for 0.3 s, a client that saves the block number as its checkpoint lost a block.

**Cause.** Only the status recorded what the node had reported, so the other process had nothing to wait for.

**Fix.** `eth_blockNumber` records it too. A process that has not caught up refuses `latest`, since a JSON-RPC result does not say where it ends.
Separate nodes behind one balancer share no such record, so a client of several should pass a number as `toBlock`.

**Test.** `test_latest_logs_never_end_below_the_block_number_of_another_process`.
