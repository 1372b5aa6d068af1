# A backend on a fork that contained the base stalled the backfill

**Found by** an independent tester (a model). One backend of the only URL had stopped on a fork, and the base was one of the blocks that it had replaced.

**Cause.** Each check of the base that reached that backend excluded the endpoint for 16 passes, so the workers got no calls. During a backfill the base
rises only in steps of 512 blocks, so it stayed on the disputed block long after finality had passed the fork.

**Fix.** While every endpoint has a mismatch, the follower runs as if there were no backlog and checks finality in each poll. The base then rises above the stopped
backend's head, with the usual checks of the branch.

**Cost.** Live polls, each with a call for the `finalized` tag, during such a stall.

**Test.** `test_backfill_goes_on_once_finality_has_passed_a_backend_that_stopped_on_a_fork`.
