# The scrub skipped a silent holder for a week

**Found by** an independent tester (a model), by reading.

**Cause.** One intact copy was a success, whatever the other holders did. A copy on a node that was restarting could stay corrupt until the next pass.

**Fix.** A pass that could not check every copy is repeated after an hour. Retrying the object would stop the pass for as long as one node is down.

**Cost.** While a holder is down and its copies can't be made elsewhere, the scrub runs almost continuously, at its 8 MiB/s.

**Test.** `test_scrub_that_a_holder_did_not_answer_is_repeated`.
