# The replacement of a node whose file never changed restored an earlier config

**Found by** a review of [the fix for replacements](bug-replacement-reverts-config.md).

**Cause.** A node counted as [ephemeral](bug-ephemeral-node-cannot-revert.md) from its first start until an edit on a kept directory. Also, only the very first
start of a directory counted as new, even if it ended while it waited for the metadata store.

**Fix.** Only a node whose file has already changed on a new directory is ephemeral. Any other one restores no value that the cluster has had. The file `is_new`
marks a directory until its node has merged its file.

**Left open** until [the ephemeral status was removed](bug-ephemeral-status-removes-sources.md). A file that the cluster never had counts as an edit. A container that is deployed again with a new config makes exactly the same two starts,
and its edit has to count (`test_node_with_an_ephemeral_directory_makes_and_reverts_edits`). Ignoring the file on nodes with a store would break rollouts that
replace machines.

**Cost.** An ephemeral node whose first edit goes back to an earlier config needs an `apply`, and logs so.

**Tests.** `test_replacement_of_an_unedited_node_restores_no_earlier_config` and `test_replacement_is_recognized_after_an_interrupted_first_start`.
Also `test_outdated_file_that_was_never_published_does_not_count_on_a_replacement`.
