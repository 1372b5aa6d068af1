# A late endpoint's abandoned block was served although another endpoint had replaced it

**Found by** an independent tester (a model). The prompt endpoint failed `eth_getLogs`, so the one that was 15 s late supplied the blocks. `latest` had
an abandoned block 9 s after the prompt one had shown the reorg.

**Cause.** A suspended endpoint was compared only with the stored tip, and the reorg lay above that.

**Fix.** The last new block of a step is also read from each suspended endpoint that has it. If the hashes differ, nothing is appended or confirmed.

**Cost.** One call for each step while an endpoint is suspended.

**Test.** `test_new_block_is_not_confirmed_if_a_suspended_endpoint_has_replaced_it`.
