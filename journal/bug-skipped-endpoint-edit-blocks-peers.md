# After one node had skipped an endpoint's removal, no other node could make it

**Found by** an independent tester (a model), as a regression of [the check of each field](bug-endpoint-edit-restores-url.md). A removed provider was still called.

**Cause.** The whole `rpc_urls` was recorded as published, although a part of its edit was skipped.

**Fix.** A list is recorded only if all of its edit was merged. The history of the fields keeps the merged parts from being repeated.

**Same mistake.** A skipped URL, header or option.

**Still open.** That history is kept by host, so a value that one endpoint has lost can be skipped for another of the same host. URLs change with their keys and labels with
each removal, so neither identifies an endpoint (`test_option_that_was_replaced_on_one_endpoint_counts_on_another_of_its_host`).

**Test.** `test_endpoint_removal_that_a_new_directory_has_skipped_counts_on_another_node`.
