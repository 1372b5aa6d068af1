# The status was `live` while a contested tip was refused

**Found by** two independent testers (models). In other runs it was `stalled` with "no leader or provider answers", although both answered.

**Cause.** The polls of the endpoint on the stored branch counted as successes, although they confirmed nothing, and cleared the other's error.

**Fix.** A poll during a contest is a failure. After 5 s the chain is `stalled`, and the reason names the endpoint and its block.

**Test.** `test_status_names_the_endpoint_that_contests_the_tip`.
