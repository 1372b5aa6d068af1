# A late response cancels the newest hedge's timer

**Found by** the provider campaign, as a stall without a reason (seed 266758707). A design review named the cause, and an independent tester (a model) made it repeatable.

**Symptom.** An honest endpoint answers one range query after 6 s, and never answers its hedge. The chain made no progress for 121 s, with no `stall_reason`.

**Cause.** All attempts of `HedgedAttempts` shared one timer. The first attempt got its response, and disarmed the timer before it examined a log without topics.
That timer was the hedge's by then, so the hedge waited for the request timeout of 120 s. Four callers in `FilterStream` did this, and one in `count_check`. Only one of them tested whose timer it was.

**Fix.** `set_hedge_delay` is about the attempt that calls it. Only the newest attempt can still get a hedge, so the call of any other has no effect, and no caller has to know.
The tester's case now ends 5 s after the lost request. It costs nothing.

**Test.** `tests/runtime/test_hedging.py::test_older_attempt_that_gets_its_response_leaves_the_timer_of_the_newest_one`.
