# Missing state was stored as a contract's failure

**Found by** an independent tester (a model). A pruned node's `execution reverted` was stored in up to 79 of 250 rows beside an archive node, an aborted precompile's `out of gas` in up to 122,
and a pruned backend's `0x` in up to 244 of 900. So was one endpoint's lower gas cap. And a contract that was destroyed and deployed again stalled its table on a sound node.

**Cause.** Only an empty output was checked, by `eth_getCode` in a later request, which may reach another backend. "No code then, and code now" was taken for pruning, and "no code either time" for state.

**Fix.** A revert, halt or empty output is repeated on every endpoint, beside a *witness* in the same batch. Any value wins. The failure counts only where a witness shows code or a nonce in that block.
The first witness is the emitter. If it has no code, the nearest other emitter and the block's last sender follow.

An endpoint that is down is awaited only for `out of gas`, which depends on the node. Awaiting it for every revert would let one dead URL stop any table with one bad token.

A sole endpoint's `out of gas ... precompiled contract execution` comes with code, so no witness refutes it. But a precompile's failure returns to the calling contract, and cannot end its call. That wording is no longer a known halt.

An independent tester (a model) broke the first version twice. An endpoint that answered only 429 was awaited for ever, with no reason, so one that answers no call for 10 s is now left out.
And any JSON-RPC error counted as "this endpoint has no value", so an outage behind a gateway let a lower gas cap win. For `out of gas`, only missing state or a missing method excuses an endpoint now.

**Rejected.** The emitter's code in the previous block as a witness: a node whose execution trails its headers has that state and lacks the next. A witness in every first batch: it doubles the calls of all successes.

**Cost.** A failing call costs two more calls on each endpoint. One that does not answer `eth_getCode` can confirm no failure.

**Test.** `tests/ingest/test_call_evidence.py`.
