# A node without a persistent data directory could not revert an edit

**Found by** an independent tester (a model). A container's file went from A to B and back to A, and the cluster kept B.

**Cause.** The [fix for outdated replacements](bug-replacement-reverts-config.md) took every start on an empty directory for a replacement.

**Fix.** The store records whether a node kept its directory across its last edit (`config_persistent/NODE`). Only such a node's successor
is a replacement, and it logs a warning. For any other node the outdated file cannot be told from an edit, so it counts as one.

**Undone** by [a later fix](bug-ephemeral-status-removes-sources.md), since that guess removed sources. The test is now an expected failure.

**Test.** `test_node_with_an_ephemeral_directory_makes_and_reverts_edits`.
