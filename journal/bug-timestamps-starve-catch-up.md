# Headers for timestamps starved the catch-up

**Found by** an independent tester (a model). After an outage of 5 s under a rate limit, the watermark stood still for minutes.

**Cause.** A priority is a block number. Queries' headers had the first pending block, and those of the background the base at the start of
their step. Both are below the blocks that a catch-up hands to the workers.

**Fix.** The background has the lowest priority. Queries' headers rank behind the workers once the watermark has come within 10,000 blocks of the tip.

**Cost.** During a catch-up, a query that needs new timestamps gets only the spare rate.

**Test.** `test_catch_up_precedes_the_headers_for_timestamps`.
