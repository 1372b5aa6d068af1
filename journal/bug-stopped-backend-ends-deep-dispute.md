# A stopped backend ended the dispute of a reorg below finality

**Found by** an independent tester (a model). One of a URL's two backends stopped on the tip of 30 replaced blocks. They were first refused, but 34 to 64 s later served again, on 4 of 6 chains.

**Cause.** A later search for the ancestor reached the stopped backend, and found a block above the real fork. After the rollback to it, the abandoned blocks were appended again.
By reading, that counted as growth of the stored branch, which ends a dispute.

**Fix.** While blocks are disputed, the search takes its hashes from batches that also have the polled head. None of 12 chains was then wrong.

**Cost.** A second request for each round of such a search. 10 of those 12 chains were still refused after 80 s. A rollback below finality needs 1.5 s of polls without the stopped backend.
Only confirming the found ancestor was as safe, and left all 12 refused.

**Limit.** A gateway that splits batches can still mislead the search. Linking the new branch to its ancestor by parent hashes was not tried.

**Test.** `test_search_that_reaches_a_stopped_backend_causes_no_rollback_to_a_disputed_block`.
