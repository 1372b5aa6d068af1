# An unrecognized result cap passed for a rate limit

**Found by** the provider fault campaign, seed 637703168, in 2 of 11 runs.

**Symptom.** An endpoint without a rate limit was paced at 1.84 calls a second, and the backfill stalled. Its error for too many results matched no pattern.

**Cause.** An unrecognized error counts as a rate limit once it has proved independent of the query. Two observations passed for that proof, although a result cap
explains both: a later query of a batch drew the error, or the refused query succeeded at a backend that omitted its logs. Which of them misled these runs was not traced.

**Fix.** A batch with `eth_getLogs` is no such evidence, and neither is a success at an endpoint that has omitted logs.

**Result.** No refusal was counted in 3 runs of the seed, which are too few to prove the fix by themselves.

**Cost.** At an endpoint that omits logs, a rate limit in unrecognized words is learned only from calls of other methods. That was not measured.

**Limit.** An empty response can still mislead before the endpoint's first omission is known.

**Wrong guess.** The seed's refusal of all batches had not begun when it stalled.

**Test.** `tests/rpc/test_unrecognized_result_cap.py`.
