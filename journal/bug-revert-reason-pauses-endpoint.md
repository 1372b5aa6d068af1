# A contract's revert reason paused the whole endpoint

**Found by** an independent tester (a model). "Cooldown: try again in 3600 seconds", in Nethermind's form, stopped the watermark for ten minutes, and each retry renewed the pause.

**Cause.** An error of `eth_call` that was no known revert was classified by its words, like any provider's refusal.

**Fix.** Its words count only under an HTTP status or an error code that providers use for refusals, neither of which a contract can choose. Any other error is an unknown failure of that call.

**Cost.** A provider that words its rate limit under code -32000 with HTTP 200 slows calls only through their retries' backoff. Other methods still teach the rate.

**Test.** `test_text_of_a_contract_does_not_pause_the_endpoint`.
