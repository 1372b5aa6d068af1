# Null transaction fields were stored while the honest endpoint was paused

**Found by** a reading of the code (a model), and reproduced with mock endpoints.

**Symptom.** One endpoint omits a transaction from its block. The other has it, but was rate-limited up to 300 s earlier, fails now, or lags by a block. The log was stored as a system log, with null fields for good.

**Cause.** One endpoint's block without the transaction decided. A paused endpoint was not asked, and a failure or a null result counted as agreement.

**Fix.** Fields are null only if every endpoint has served the block without the transaction, or has pruned the block. Otherwise the list must prove itself complete: the last listed
transaction's receipt has the last index, and its `cumulativeGasUsed` is the header's `gasUsed`. If neither holds, the fetch fails, and `derived_stall_reason` has each endpoint's answer.

| Option | Why not |
|---|---|
| Ask paused endpoints too | A second failure or a lag still gave nulls |
| Await every endpoint | One dead URL would stop the fields of Polygon at its first state sync |
| Await a silent endpoint for 20 s | Nothing reads the fields again, so the nulls would stay |

**Cost.** None while all endpoints answer. While one is silent, two calls for each block with such a log. If the chain's receipts don't add up to `gasUsed`, its fields wait for that endpoint.

**Tests.** `test_an_omitted_transaction_waits_for_an_endpoint_that_fails_or_lags` and the two after it.
