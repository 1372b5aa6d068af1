# Editing an endpoint's option restored a URL that an `apply` had replaced

**Found by** an independent tester (a model). The file's key was applied and then replaced. A rate limit was added to the file, and after the restart the chain stalled
on the revoked key.

**Cause.** Only the whole `rpc_urls` was checked against the history. Any new option made it new, and then all its differences from the last start counted.

**Fix.** The history also records each replaced field of an endpoint, and each replaced number of endpoints of a host. The merge checks every field, addition and removal.

**Same mistake.** Headers, and endpoints that had been added or removed.

**Rejected.** Merging from the observed file. There is none if the node was down, or if the `apply` came from another machine.

**Cost.** A few more entries in `value_revisions` for each change of an endpoint.

**Test.** `test_edited_option_does_not_repeat_an_applied_edit_of_the_endpoints`.
