# The first start after an upgrade removed a chain that had been applied again

**Found by** a review of [the fix for sources](bug-upgrade-reverts-apply.md).

**Cause.** Store format 2 has no record of removals, so one that had been applied and undone counted as a new edit.

**Fix.** At that start, a file removes no chain that came from an `apply`. The node logs the difference.

**Still open.** The same holds for URLs, and there neither choice is harmless. "Rotate the key in the file, apply it, apply the old key" and "apply, then
rotate the key" leave the same record in format 2: the applied URLs and the file of the last start. The commit log has no URLs. The second order is the common
one, and ignoring its edit would stall the chain, so the edit counts.

**Cost.** Removing an applied chain together with the upgrade takes an `apply`.

**Tests.** `test_upgrade_does_not_remove_a_chain_that_the_previous_release_applied_again`. Expected failure:
`test_upgrade_does_not_revert_a_url_that_the_previous_release_applied`.
