# A stopped backend brought its abandoned branch back

**Found by** an independent tester (a model). One backend of a URL had stopped on a branch that a reorg abandoned. After the rollback, its blocks were appended again and served for up to 12.5 s.
The same tester suspected that such a backend confirms the old tip after a downtime, and saw heartbeats with `stale: false` for abandoned blocks. Both follow from the same confirmations.

**Cause.** Each poll was compared only with the stored blocks. The stopped backend agrees with those until the other branch is stored, and its answers by number make the steps that would store it fail.
A head of its branch that had never been stored also counted as a new, longer reorg. The return to the right branch then waited for that branch's next block.

**Fix.** The follower remembers the heads that polls have shown (`head/rival_heads.py`). A poll stores and confirms nothing while a backend still has a rival head, until the poll's branch has grown.
A rollback to a head that continues an abandoned branch, or that is older than the tip, waits until 32 requests have failed to find the tip. The first poll after a start or 10 s without an answer
sends 16 more requests for the head, since one poll of the stopped backend would confirm the old tip for 4 s.

24 chains with random forks, and 30 to 70% of the requests on the stopped backend, were read for 36 s. Before the fix 12 of them served abandoned events over 5 s after the reorg, some until the end.

**Wrong guesses.** A rival that expires after 10 s lets a long series of polls of the stopped backend through, and probes alone miss it behind a gateway that sends reads by number to the stopped one. So both must fail. Eight requests miss a backend with 30% of the traffic
in 6% of the tries. A catch-up was rolled back again and again by a stopped head between the tip and the right head.

**Cost.** `latest` is refused until the next block while two backends are on different branches and the stopped one is not lower, and for 10 s after a head that vanished before it was stored. 16 calls for each endpoint after a start, one more for a reorg
that follows another, and up to 32 for a return to an abandoned branch.

**Limits.** The follower knows of a reorg only once a poll reaches a backend that has it. A stopped backend with a longer branch of which no block was ever stored looks like a reorg until the other one grows.

**Tests.** `test_rival_heads.py`, and in `test_follower.py` `test_abandoned_branch_is_not_appended_again_before_the_new_one`, `test_stopped_backend_confirms_nothing_while_a_higher_head_does_not_link` and
`test_unseen_blocks_of_an_abandoned_branch_cause_no_rollback_while_a_backend_has_the_tip`.
