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

**A longer branch that was never stored** was served until the right one grew. A URL whose polls alternate between the stored head 100 and another branch's 105 gives the same answers
whichever backend has stopped. So the rollback stays, but its head is no longer confirmed while polls show the abandoned one again. That costs `latest` after any reorg beside a lagging or stopped backend,
until the next block or for 10 s after the last such poll. Three tests that expected a confirmation there now expect none before the next block.
`test_longer_abandoned_branch_that_was_never_stored_is_not_served` shows it.

**Limits.** The follower knows of a reorg only once a request reaches a backend that has it. Until then, the URL answers every call like an honest node whose chain has no new block, and no time without
a block tells them apart, since some chains mine only on demand. A backend with the share `p` of the requests is missed by `n` of them with probability `(1 - p)^n`.
An abandoned branch that grows above an idle right one gives the answers of a real reorg beside a stopped backend, which must not be refused for good.

**Tests.** `test_rival_heads.py`, and in `test_follower.py` `test_abandoned_branch_is_not_appended_again_before_the_new_one`, `test_stopped_backend_confirms_nothing_while_a_higher_head_does_not_link` and
`test_unseen_blocks_of_an_abandoned_branch_cause_no_rollback_while_a_backend_has_the_tip`.
