# A false log that the bloom admits was served beside an honest endpoint

**Found by** reading the [previous fix](bug-false-log-outside-the-bloom.md), which left it open.

**Symptom.** On a chain without a usable root, one endpoint adds an event to a transaction that has a true one of the same contract, in its queries and its receipts. It was served for good.

**Cause.** The honest endpoint's receipts disputed a log only if the bloom excluded it.

**Fix.** Complete receipts dispute any log of a listed transaction, unless they show their own omission. [disputed-logs.md](disputed-logs.md) has the rules and their cost.

**Tests.** The rows `false_logs/event_that_the_bloom_admits_is_served_by_endpoint_*` and `disputed_event_that_the_bloom_admits_is_repaired`, which were wrong without a root before.
