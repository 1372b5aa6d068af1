# A skipped `chain_id` was later published with the old network's URLs

**Found by** an independent tester (a model), as a regression of [skipping edits after a restore](bug-outdated-file-removes-sources.md). The chain stalled.

**Cause.** The start that skipped the `chain_id` recorded the file's URLs as seen. The start that published it found no new URLs, and kept the stored ones.

**Fix.** A definition with another `chain_id` takes the file's endpoints whole, and the chain no longer counts as applied.

**Same mistake.** An `apply` changed `chain_id` and the URLs, and a later edit of the old file's sources changed only `chain_id` back.

**Cost.** A file that changes `chain_id` needs current URLs.

**Test.** `test_chain_id_that_was_skipped_is_later_published_with_its_urls`.
