# The sink's `updated_at` was later than the state that it dated

**Found by** an independent tester (a model), who paused the sink or PostgreSQL for 15 s during a reorg. `updated_at` was then 12 s after the reorg, with the abandoned rows still in the copy.

**Cause.** The time was that of the transaction after the `/changes` response. The project's promise checker allowed 12 s for this, which hid it.

**Fix.** The database's time is read before the request. The checker's limit is now the 5 s of every other reader.

**Cost.** One more statement for each update. On a quiet chain `updated_at` trails by up to two polls of 2 s instead of one.

**Test.** `test_updated_at_precedes_the_response_that_it_dates`.
