# A false log was served beside an honest endpoint, although the bloom excluded it

**Found by** an independent tester (a model).

**Symptom.** The chain has no usable root. One endpoint adds a creation log to an ordinary transaction, in its queries and its receipts. The other is honest,
and its receipts reproduce the header's bloom, which excludes the log. 122 false events were served without a warning, and `repair` kept them.

**Cause.** Without a root a shown log beat an omission, unless the receipts of every endpoint lacked it. The bloom had no say about a shown log.

**Fix.** The block is undecided, and so refused, if the bloom excludes a log of a listed transaction, and an endpoint whose receipts reproduce the bloom lacks
it on every route. A chain with known system logs is exempt. The tester's script now gets refusals, and a `stall_reason` that names the remedy.

| Rejected | Why |
|---|---|
| Remove the log | A node may list a system transaction whose logs are outside the bloom, and another may lack them. That [would be a loss](bug-omission-deleted-a-system-log.md) |
| Refuse only while an endpoint shows the log | The first version. The stored log was served as soon as the faulty endpoint stopped showing it, which the stall itself advises |

**Cost.** The chain stalls until an operator acts, also for one endpoint that has served such a log and is right again. Two honest endpoints would stall it
if only one had the logs of listed system transactions, on a chain without a root.

**What remains.** The false log is served if the bloom happens to have its bits, as in a busy block or for a contract with a true log there.

**Tests.** `test_block_is_refused_if_the_bloom_and_another_endpoint_exclude_a_shown_log`, `test_stored_log_that_the_bloom_excludes_is_neither_removed_nor_served`, and the rows
`*_is_in_the_receipts_of_endpoint_*`, `disputed_*` and `*_is_refused` of `tests/scenarios/table/false_logs.py`.
