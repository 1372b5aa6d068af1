# `eth_getLogs` up to `finalized` was often refused on a chain with instant finality

**Found by** an independent tester (a model): 95 of 345 calls, under `required_assurance = "rechecked"`.

**Cause.** A JSON-RPC result does not say where it ends, so the tag had to equal the provider's finalized block. With instant finality that is the new head, which the watermark reaches only after its recheck.

**Fix.** The tag is also accepted where `latest` would be: at a block that was the head within the last 4 s. The finalized block of that moment was no higher. A backfill is still refused.

**Test.** `test_finalized_is_answered_while_a_new_final_block_is_read`.
