# Tables of calls stored the latest state for old blocks

**Found by** an independent tester (a model), from public reports about HyperEVM's public endpoint. 250 of 250 rows had the head's value, and about 100 beside an archive node.

**Cause.** The only probe asked whether the endpoint reads a block hash. One that did not was trusted with numbers, untested.

**Fix.** Each batch carries the *block probe*, a call without a recipient whose code returns `NUMBER`, and on Arbitrum `arbBlockNumber()`. A later block than the requested one fails the batch.
One probe three blocks below the head tells whether the node runs calls in a new block on top of the requested one. If it fails or shows a lower block, `NUMBER` is a parent chain's, and the probe is not used; the first version stalled there. A lagging backend also shows a lower block, which a tester used to switch the probe off, so two probes in one batch then decide. An endpoint without the probe must accept a number, and refuse a block that does not exist.

| Option that lost | Why |
|---|---|
| `eth_getCode` below the emitter's deployment | The deployment block is unknown, and a contract may be in the genesis state |
| Multicall3's `getBlockNumber()` | It is absent from private chains and from early blocks |
| `TIMESTAMP` against the header | It needs a header in each batch, and blocks share a timestamp on fast chains |
| One probe every ten minutes | It misses one such backend behind a gateway |

An independent tester (a model) broke the first version with one second of errors: they passed for the refusal of every probe, and 250 rows were wrong again. A probe now counts as refused only after four failures with a successful ordinary call between each two.
Errors at random still pass that with a chance of at most 0.8% for each probe, by calculation, and two probes must be misjudged.

**Limit.** An endpoint that executes no call without a recipient, checks that blocks exist and still reads its latest state answers like an archive node whose values never change.

**Cost.** One call more in each batch of 4 to 100, so twice the calls where a new block needs one. 9 to 21 more for each table, endpoint and process every ten minutes.

**Test.** `test_endpoint_that_answers_from_its_latest_state_serves_only_latest` and `test_one_backend_with_only_the_latest_state_gives_no_output`. `test_block_probe_runs_on_anvil` executes the code.
