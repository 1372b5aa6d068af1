# A block with over 64 MiB of logs stalled the chain

**Found by** an independent tester (a model).

**Symptom.** A block with 34 logs of 1 MiB stalled the backfill and the head, even if no log of it matched.

**Cause.** Its logs and its block receipts exceed the response limit, so it is read from the receipts of its transactions. Those were one batch,
whose response exceeded the limit too, and the batch was repeated unchanged.

**Fix.** `EndpointClient.call` halves a batch whose response is too large. The head still stalled for 40 s after that, because the search for a limit on
the batch size repeated those large requests. It no longer runs for receipts that are too large.

**Cost.** The refused responses are downloaded up to the limit.

**Test.** `test_batch_of_receipts_over_the_response_limit_is_halved`.
