# A client that waited for timestamps kept them from being fetched

**Found by** an independent tester (a model). At 10 calls a second, a sink had no watermark after 150 s. The leader had sent 424 calls for 61 of the 182 headers.

**Cause.** A query's request expires after 3 s, and only whole batches of 16 headers were kept. None finished in time, and the repeated requests starved the background pages.

**Fix.** A cancelled batch commits the headers that have arrived and match their rows. The same copy is complete after 70 s and 222 calls.

**Cost.** None.

**Test.** `test_expired_request_of_a_query_keeps_the_headers_that_have_arrived`.
