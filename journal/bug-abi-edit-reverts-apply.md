# A restart reverted the newest `apply` after an applied edit of an ABI or a variable

**Found by** an independent tester (a model), as a regression of [the file's observation](bug-edit-after-undone-apply.md). An ABI edit was applied, then
another config, and then the file got a comment. The restart activated the first one again, and `prune` offered the other's events for deletion.

**Cause.** The observation covers only the file's text. Once that had changed in any way, every difference counted as newer than the observation.

**Fix.** The supervisor keeps a copy of the observed text, and the next start loads it with the current ABIs and variables. Only values that differ from the
result are newer than the observation. If the copy is missing or does not load, the observation is ignored. A start also logs what its file changed in the stored config.

**Rejected.** Hashing the ABI files too. A running process can't see a changed variable.

**Cost.** The file `observed_config.toml`, and a second load of the config at a start after an edit.

**Tests.** `test_abi_edit_that_was_applied_does_not_revert_a_later_apply` and `test_variable_that_was_applied_does_not_revert_a_later_apply`.
