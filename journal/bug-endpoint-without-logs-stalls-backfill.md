# An endpoint that returned no logs stalled a backfill beside an honest one

**Found by** following the lead of an independent tester (a model), whose backfill had timed out beside an endpoint that failed every `eth_getLogs`.

**Symptom.** Errors, HTTP 500 and hanging requests cost the expected 20 to 30 s. With `null` or `[]` for every query, the backfill took 84 to 86 virtual seconds, or had no watermark after 120 s.

**Cause.** An empty response is no failure, so the endpoint stayed healthy and kept its share of the requests. Admission takes an endpoint without any log for one whose index trails, and waits. Each stream that reached it repeated that examination.

**Fix.** The pool treats an endpoint as a last resort if it has shown no log although another has, or has omitted 16 known logs in a row. Its recheck still runs, so its first log ends that. The rows now take 41 and 57 s.

**Rejected.** Letting each stream avoid the endpoint whose index lacks a block. An archive node whose index trails would then no longer confirm the gaps of a silently pruned one.

**Tests.** The rows `recovery/endpoint_*_every_log_query_*`.
