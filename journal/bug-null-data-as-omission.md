# `null` data of an unrelated log counted as an omission

**Found by** the provider fault campaign, seed 637703168.

**Symptom.** One of two endpoints sent `"data": null` in 2% of the unrelated logs. The audit blamed both endpoints in turn for omitted logs, and each
finding started a repair. There was no watermark after 74 s.

**Cause.** `null` is read as empty data, since Go encodes an empty slice so. The audit compares logs by content, so it took the two forms of one log for two logs,
of which each endpoint lacked one. The same held for receipts and `eth_getLogs` of one endpoint.

**Fix.** A log without data is not missing from a response that has data for the same block, address and topics. In the other direction the log is malformed,
and is treated like any such log: it counts as missing only if a source needs it, and one that only a child could match is checked once the children are known.

**Rejected.** Treating `null` as malformed in the parser. An ERC-721 `Transfer` has no data, and the first topic of an ERC-20 one, so it would stall a chain for good.

**Cost.** The audit keeps the keys of the logs without data that it has read.

**Tests.** `test_null_data_of_another_contract_is_no_omission`, `test_null_data_of_a_declared_event_is_an_omission`.
