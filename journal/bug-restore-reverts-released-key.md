# After a restore, an outdated file brought back a key that the previous release had replaced

**Found by** an independent tester (a model). The chain stalled on HTTP 401.

**Cause.** Store format 2 has no history of endpoints, so the revoked key looked like a rotated one.

**Fix.** Without a complete history, a start after a restore or on a new directory keeps every applied endpoint, and adds the file's beside it. One of the two
keys works, whichever is newer.

**Same mistake.** Keys in headers. The merge kept only one endpoint for each URL, also if their headers differed. An upgrade with the applied file took it for a new
edit and ended the `apply`, so the outdated file's own URL was used. Without an `apply` that remains so, as documented.

**Rejected.** Skipping the edit, which stalls the chain if the key was rotated.

**Cost.** The endpoint with the revoked key stays and fails, until an `apply` or the same edit on a kept directory. The start logs so.

**Still open.** With a complete history, an outdated key that the cluster never had replaces the applied one
(`test_outdated_key_that_was_never_published_does_not_count_on_a_replacement`).

**Tests.** `test_key_that_may_predate_the_history_replaces_no_applied_key` and `test_key_that_a_new_directory_has_added_replaces_the_old_one_on_another_node`.
The upgrade: `test_upgrade_with_the_applied_file_keeps_the_applied_urls_in_use`. Expected failure: `test_new_directory_replaces_an_applied_key_after_the_upgrade`.
