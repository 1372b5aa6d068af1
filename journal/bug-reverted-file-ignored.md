# A restart ignored a reverted file if the revert deleted an ABI

**Found by** an independent tester (a model), as a regression of [the copy of the observed file](bug-abi-edit-reverts-apply.md). After a `git revert` and a restart,
the removed source still answered.

**Cause.** The start loaded the copy with the current ABIs and variables. If that failed, the observation was dropped, and nothing showed the edit to be new.

**Fix.** The observer loads the file, and stores the versions of its definitions in the observation. The start reads only the endpoints from the copy, with
a placeholder for each unset variable. So it needs nothing that the new file does not.

**Same mistake.** The observation of an applied file stopped at the next `apply` of another file, so a later edit was skipped although the node had been running.
The same tester found that too. The observer now follows the file that it last recorded.

**Rejected.** The stored config at the time of the `apply` as a fallback for a copy that does not load. It misses a changed variable, so deleting an ABI would have
restored a replaced URL.

**Cost.** The supervisor loads its file once for each change of the stored config.

**Tests.** `test_revert_counts_although_the_replaced_file_no_longer_loads` and `test_applied_file_is_observed_after_applies_of_other_files`.
