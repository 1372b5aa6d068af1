# An edit was ignored for good if its config had once been applied and undone

**Found by** an independent tester (a model).

**Cause.** An edit is [skipped](bug-restart-reverts-apply.md) if it was published after the node's revision, and a start with an unchanged
file did not advance that revision, although it proves that any edit is newer.

**Fix.** Every start stores the revision. Without a start between the `apply` and the edit, their order is unknown, and the `apply` stays.

**Test.** `test_edit_counts_if_a_restart_has_shown_it_to_be_newer_than_its_apply`.
