# Streams that connected together got 503

Found by an independent tester (a model). Of 3,000 streams within their quota, 1,950 were refused.

**Cause.** A stream counted toward the 1,024 open requests until its handler ran.

**Fix.** It counts as a stream from its admission.

**Test.** `test_streams_that_connect_together_are_not_counted_as_requests`.
