# Transaction fields of 0.2.0 became unreadable after an `apply`

**Found by** an independent tester (a model). A source lost one contract and gained another, so its logs were fetched again. The fields that 0.2.0 had stored for them were requested again too, and a pruned provider refused them.

**Cause.** A row is keyed by its block and transaction index, and only since format 5 has a checksum of the two hashes. The new fetch may number transactions differently, so a row without a checksum could not be matched.

**Fix.** The old logs are still stored while the new timeline is filled. The fetcher reads them for the blocks of its step, computes the missing checksums from them, and then matches as for any row.
That is as safe as the old config's answers, which join the same rows to the same logs. It costs a second scan, only for rows without a checksum and logs that are no copies.

**Not chosen:** adding checksums to all old pages after the upgrade. It would also cover a lost segment that returns with other logs, which stays a known issue.
But it rewrites every page, no metadata say which ones are done, and an `apply` right after the upgrade would still need this fix.

**Tests.** `test_source_that_loses_and_gains_logs_copies_its_transaction_fields` and the two after it in `tests/coordinator/test_derived_retention.py`.

## The tests of repairs since 0.2.0

`test_derived_changes.py` had lost a test, and one assertion had changed. Both described the loss that was then fixed: a repair discarded rows before it had replacements.
What they also checked, and nothing checked since, is tested again: a repair of part of the chain above a fallen watermark changes only its own blocks and rolls back only to its start,
and a `first_event` table whose unused rows a repair has cut is exact when it returns.
