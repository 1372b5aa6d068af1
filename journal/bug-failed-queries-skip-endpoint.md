# A new block passed without the honest endpoint when all range queries failed

**Found by** a review of [the early second read](early-second-read.md), and shown by a row of the scenario table. On a chain without roots, endpoint A omitted a log and failed its range queries.
For the same 12 s, the honest B served headers but no logs or receipts. The block was served without the log, as rechecked.

**Cause.** With no response to its queries, the second read falls back to reading each block from every endpoint. That read skips an endpoint that fails, and its result did not say so. One more missing answer counted as agreement.

**Fix.** The result names the endpoints that have served it. Without a proof, the blocks pass only if those include every awaited one, with the same 30 s as for a query.

**Tests.** The rows `late_evidence/*_while_the_range_queries_of_both_endpoints_fail`.
