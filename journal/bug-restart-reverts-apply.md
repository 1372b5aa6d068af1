# A restart reverted the newest `apply`

**Found by** an independent tester (a model). The node's file was edited and applied, a newer file was applied, and the node crashed.

**Cause.** The start compared the file with that of the last start, so the edit counted again. The cluster remembered only the last
edit from a restart.

**Fix.** The config keeps digests of the last 2,000 published definitions, endpoint lists and removals, each with a revision. An edit
is skipped if it was published after the node's file last changed. Having `apply` update its own node's record would miss the same edit
on the other machines.

**Cost.** Going back to such a config takes an `apply`; the node warns that its file differs.

**Test.** `test_edit_that_was_applied_does_not_revert_a_later_apply`, and its neighbours.
