# A return to an abandoned branch is followed late after a restart

Found by an independent tester (a model). **Open.** The chain goes from branch A to B, the indexer restarts, and one endpoint returns to A while the other stays on B.
`latest` had B's events for 5.8 s and was then refused. f1caf36 followed A after 1 s.

**Cause.** Abandoned hashes are now stored, so that a stopped backend cannot roll the chain back to them. Only a rollback of the current term may be reversed
without a new block. A's head only contests the tip, and the last confirmation stays valid for 4 s more.

**Tried.** Contesting the tip cut the wrong answers from over 12 s to that. Undoing the stored hashes was rejected: it lets a stopped backend roll back finalized blocks again and again.

**Test.** `test_return_to_an_abandoned_branch_after_a_restart_is_followed_within_5_seconds`, an expected failure.
