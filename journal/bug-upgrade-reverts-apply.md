# The first start after an upgrade reverted the newest `apply`

**Found by** an independent tester (a model), as a remainder of [the same bug at any restart](bug-restart-reverts-apply.md).

**Cause.** Store format 2 has no record of published values, so an edit that had been applied and replaced counted again.

**Fix.** For a node without a revision, the retained definitions of the commit log show whether the file's definition answered
after that of the node's last start.

**Limit.** The log has no URLs or removals, and no definition that was replaced before it answered. The upgrade step in the changelog covers those.

**Test.** `test_upgrade_does_not_revert_an_apply_of_the_previous_release`.
