# An endpoint that lacks the blocks confirms them in its recheck

**Found by** independent testers (models), in two forms.

**Symptom.** Endpoint A omits a log, and B is honest. The log stayed missing for good, at `rechecked_block` and without a warning, if B restarted with an older database and answered `[]` above its head.
It also did if B answered 503 for 8 s at that block.

**Cause.** The recheck compared a response with the stored rows and nothing else, so `[]` confirmed every range without stored logs. The pool kept B eligible by the highest head that it had ever shown.
A block whose query failed three times was settled by A's reads alone, and then recorded in B's pass.

**Fix.** Empty blocks count only beside [evidence](recheck-evidence.md) from the same request, so the pool's view no longer matters. A settled block counts for an endpoint only if that has answered, or a root has proven the block.
In a settlement, a `[]` without a header is no answer if another endpoint has the header.

**Cost.** One call for up to 15 queries that do not end at a stored log.

**Tests.** The rows `second_read/added_honest_endpoint_*` and `second_read/honest_endpoint_fails_for_8_seconds_at_the_omitted_log`. The row with a lagging backend also passes at 0.2.0, where admission happens to find the log.
