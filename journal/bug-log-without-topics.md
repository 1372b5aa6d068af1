# A log that had lost its topics was dropped as a stray one

**Found by** an independent tester (a model), with a mock. We know no provider that does it.

**Symptom.** `eth_getLogs` returned the logs of three blocks with `null` or `[]` as their topics. The chain went live without those events.

**Cause.** Such a log is valid, since `LOG0` has no topics. It failed the query's filter, and was dropped like any unrequested log.

**Fix.** If its address matches, its block is left out of all ranges and compared with its receipts.

**Rejected.** Failing the call. That would stall a node that ignores the topic condition, as soon as a declared contract emits `LOG0`.

**Cost.** For each such block, its header, its logs by hash and its receipts, and the range's query is repeated in parts.
Without any receipts, the block stalls the chain if it has no other matching log, and is accepted otherwise.

**Test.** `tests/ingest/test_missing_topics.py`.
