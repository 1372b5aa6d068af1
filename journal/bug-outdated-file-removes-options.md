# An outdated file removed `finality_depth` and an applied endpoint

**Found by** an independent tester (a model). After a restore, a file without the applied `finality_depth = 300` raised `finalized_block` from 310 to 590. Another file
removed the second endpoint.

**Cause.** `is_extension` ignored `finality_depth`. The removal of an endpoint was skipped only if the history had that state, or was incomplete.

**Fix.** After a restore or on a new directory, another `finality_depth` is no extension, and every removal of an applied endpoint is skipped and logged.

**Same mistake.** `chunk_size`, and an endpoint's headers and options. The headers still go if the URL changes with them, since the key may have moved there.

**Cost.** A container needs `apply` for these edits, and its additions to that chain's sources are skipped with a changed option. A provider that it replaces stays beside the new one.

**Still open.** Without an `apply`, such a file's `rpc_urls` replace the stored ones as a whole (`test_new_directory_removes_no_endpoint_that_was_never_applied`).
Skipping that edit would also skip a key that it rotates.

**Tests.** `test_outdated_file_removes_no_option_or_applied_endpoint` and `test_new_directory_rotates_and_adds_applied_endpoints`.
`test_start_after_a_restore_widens_a_source_but_does_not_narrow_it` now makes its narrow file new with a source, since its `chunk_size` alone would be skipped.
