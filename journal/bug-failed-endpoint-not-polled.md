# The only advancing endpoint was not polled for 60 s

**Found by** an independent tester (a model). After 4 s of errors, a stopped second endpoint confirmed an abandoned branch for 50 s.

**Cause.** Two failed steps ended an endpoint's polls for 60 s if any other had no failure, which holds for one that has stopped.

**Fix.** The polls go on, and a reorg that they show is handled at once. Only the endpoint's blocks are left to another, for a backoff of 4 to 60 s,
and only while that one shows new blocks too.

**Cost.** One or two calls a poll to an endpoint that fails.

**Test.** `test_endpoint_whose_logs_failed_is_followed_again_if_the_other_has_stopped`.
