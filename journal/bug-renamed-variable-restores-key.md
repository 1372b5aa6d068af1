# Renaming a URL's variable restored a key that an `apply` had replaced

**Found by** an independent tester (a model), as a regression of [the placeholders](bug-reverted-file-ignored.md) in the observed file. The chain stalled on HTTP 401.

**Cause.** The old variable was unset, so the observed URL was a placeholder, and the outdated value of the new variable looked newer than the observation.

**Fix.** If a chain's `rpc_urls` had a variable that is now unset, and has a new one, the observation orders none of its endpoints.

**Rejected.** Letting a placeholder match any value. A revert from a variable to a literal URL would be skipped again.

**Cost.** Going back to a replaced key takes an `apply` if the same edit exchanges its variable.

**Test.** `test_renamed_variable_does_not_restore_a_replaced_key`.
