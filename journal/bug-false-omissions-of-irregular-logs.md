# Irregular logs of other contracts made an honest endpoint look faulty

**Found by** the provider campaign, seed 252371411, in 3 of 4 runs.

**Symptom.** The audit reported omitted logs again and again. Each time the watermark fell, and the endpoint was read block by block.

**Causes.** A receipt completes the fields that its logs lack, and `eth_getLogs` can't.

1. A log without `transactionHash` was in the reference twice, with and without its hash, so the response always lacked one copy.
2. A log without `blockHash` was dropped from the response as malformed and not needed, but was valid in its receipt.

We guessed the second first. It was real, but the seed still failed in 1 of 2 runs without the first fix.

**Fix.** References are united by content where only the transaction hashes differ. A log that a response has in a malformed form is not omitted.

**Cost.** One more call when a sample seems to lack a log.

**Tests.** `test_log_with_another_transaction_hash_in_its_receipt_is_not_missing`, `test_malformed_log_of_another_contract_is_no_omission`.
