# After one node had skipped an endpoint's removal, no other node could make it

**Found by** an independent tester (a model), as a regression of [the check of each field](bug-endpoint-edit-restores-url.md). A removed provider was still called.

**Cause.** The whole `rpc_urls` was recorded as published, although a part of its edit was skipped.

**Fix.** A list is recorded only if all of its edit was merged. The history of the fields keeps the merged parts from being repeated.

**Same mistake.** A skipped URL, header or option.

**Left open.** That history was kept by host, until [a later fix](bug-edit-reaches-other-endpoint.md).

**Test.** `test_endpoint_removal_that_a_new_directory_has_skipped_counts_on_another_node`.
